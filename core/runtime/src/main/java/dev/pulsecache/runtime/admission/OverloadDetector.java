package dev.pulsecache.runtime.admission;

/**
 * Tells sustained overload from a burst, by the admission queue. Event loop only.
 *
 * <p>Clients that wait for their answers form a queue that does not grow. It is served in order,
 * and needs no refusals. While a queue grows, its newest requests are served first: if the cause is
 * a burst, the others follow when it ends, and otherwise they were the excess. A queue that keeps
 * growing while the cluster reports congestion starts the <i>shedding</i> of that excess.
 */
final class OverloadDetector {
  /** A queue with shorter waits is ignored. */
  private static final long SHORT_WAIT_NS = 50_000_000;

  // A queue is sustained overload if it grows beyond the first two of these, or the third.
  private static final long MAX_BURST_NS = 1_000_000_000;
  private static final long MAX_BURST_WAIT_NS = 100_000_000;
  private static final int MAX_BURST_COUNT = 2048;

  /**
   * Clients that wait for their answers also move between queues, so a smaller total is no
   * overload.
   */
  private static final int MIN_CLUSTER_REQUEST_COUNT = 256;

  /** A queue grows if it has exceeded its previous peak by an eighth within this period. */
  private static final long GROWTH_PERIOD_NS = 500_000_000;

  /** Shedding ends this long after the last refusal. */
  private static final long RECOVERY_PERIOD_NS = 1_000_000_000;

  /** For this long after shedding, a new queue is the same overload and no burst. */
  private static final long RELAPSE_PERIOD_NS = 5_000_000_000L;

  private long lastShortWaitNs;
  private int growthThresholdCount;
  private long growthEndNs = Long.MIN_VALUE;
  private long sheddingEndNs = Long.MIN_VALUE;
  private boolean isShedding;

  boolean isShedding() {
    return isShedding;
  }

  boolean isQueueGrowing(long nowNs) {
    return nowNs < growthEndNs;
  }

  void recordRefusal(long nowNs) {
    sheddingEndNs = nowNs + RECOVERY_PERIOD_NS;
    isShedding = true;
  }

  /**
   * Call it at every tick. A stall also forms a queue, but is not {@code isCongested}.
   *
   * @param requestCount the running and the waiting requests, whose sum does not depend on the
   *     limit
   */
  void recordQueue(
      long longestWaitNs, int requestCount, int instanceCount, boolean isCongested, long nowNs) {
    isShedding = nowNs < sheddingEndNs;
    if (longestWaitNs <= SHORT_WAIT_NS) {
      lastShortWaitNs = nowNs;
      growthThresholdCount = requestCount;
      return;
    }
    boolean isSustained = nowNs < sheddingEndNs + RELAPSE_PERIOD_NS;
    // Growth by half from a trough counts too, or one early peak would hide a standing queue.
    growthThresholdCount = Math.min(growthThresholdCount, requestCount + requestCount / 2);
    if (requestCount > growthThresholdCount) {
      growthThresholdCount = requestCount + requestCount / 8;
      growthEndNs = nowNs + GROWTH_PERIOD_NS;
      isSustained |=
          requestCount > MAX_BURST_COUNT
              || (nowNs - lastShortWaitNs > MAX_BURST_NS
                  && longestWaitNs > MAX_BURST_WAIT_NS
                  && requestCount * instanceCount > MIN_CLUSTER_REQUEST_COUNT);
    }
    if (isSustained && isCongested) {
      recordRefusal(nowNs);
    }
  }
}
