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

  // A burst that grows beyond either of these is sustained overload.
  private static final long MAX_BURST_WAIT_NS = 1_000_000_000;
  private static final int MAX_BURST_COUNT = 2048;

  /** A queue grows if it has exceeded its previous peak by an eighth within this period. */
  private static final long GROWTH_PERIOD_NS = 250_000_000;

  /** Shedding ends this long after the last refusal. */
  private static final long RECOVERY_PERIOD_NS = 1_000_000_000;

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

  /** Call it at every tick. A stall also forms a queue, but is not {@code isCongested}. */
  void recordQueue(long longestWaitNs, int waitingCount, boolean isCongested, long nowNs) {
    isShedding = nowNs < sheddingEndNs;
    if (longestWaitNs <= SHORT_WAIT_NS) {
      growthThresholdCount = waitingCount;
    } else if (waitingCount > growthThresholdCount) {
      growthThresholdCount = waitingCount + waitingCount / 8;
      growthEndNs = nowNs + GROWTH_PERIOD_NS;
      if (isCongested && (longestWaitNs > MAX_BURST_WAIT_NS || waitingCount > MAX_BURST_COUNT)) {
        recordRefusal(nowNs);
      }
    }
  }
}
