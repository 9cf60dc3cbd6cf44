package dev.pulsecache.runtime.admission;

/**
 * Decides in which order an {@link EndpointQueue} starts its requests, and how long they may wait.
 * Event loop only.
 *
 * <p>Requests start in arrival order, which absorbs the longest burst. The exception is a surge, in
 * which congestion makes the queue grow without a fault. Then the newest starts first: if the surge
 * ends, the others follow, and otherwise they were the excess. Once waiting has failed to absorb a
 * congested endpoint's load, <i>shedding</i> refuses the excess at once.
 */
final class QueuePolicy {
  /** The longest wait while shedding, and the wait from which a queue's growth counts. */
  static final long SHORT_WAIT_NS = 30_000_000;

  /** A surge with this wait is no burst, however long the timeout is. */
  private static final long MAX_BURST_NS = 2_500_000_000L;

  /** For this long after a refusal, congestion is the same overload and no burst. */
  private static final long SHEDDING_PERIOD_NS = 3_000_000_000L;

  /** A surge lasts for this long after the demand has exceeded its previous peak by an eighth. */
  private static final long SURGE_PERIOD_NS = 1_000_000_000;

  /** With more waiting requests in the cluster, growth may end at a proxy's connection limit. */
  private static final int LARGE_QUEUE_COUNT = 1024;

  /** For this long after a fault, a growing queue is no surge, and nothing is shed. */
  private static final long RECOVERY_PERIOD_NS = 5_000_000_000L;

  /** After this time, busy compilers no longer mean a new JVM. */
  private static final long WARM_UP_NS = 60_000_000_000L;

  private static final int MAX_WARM_UP_QUEUE_COUNT = 2048;

  private long warmUpEndNs;
  private boolean isWarmingUp;
  private int peakDemandCount;
  private long surgeEndNs = Long.MIN_VALUE;
  private long recoveryEndNs = Long.MIN_VALUE;
  private long sheddingEndNs = Long.MIN_VALUE;
  private boolean isShedding;
  private boolean isNewestFirst;

  QueuePolicy(long nowNs) {
    warmUpEndNs = nowNs + WARM_UP_NS;
  }

  /** During the warm-up, only a large queue is overload. It does not resume during shedding. */
  boolean checkWarmingUp(boolean isCompilerBusy, long nowNs) {
    isWarmingUp = isCompilerBusy && nowNs < warmUpEndNs && nowNs >= sheddingEndNs;
    return isWarmingUp;
  }

  void endWarmUp() {
    warmUpEndNs = Long.MIN_VALUE;
  }

  boolean isShedding() {
    return isShedding;
  }

  boolean isRecovering(long nowNs) {
    return nowNs < recoveryEndNs;
  }

  boolean isNewestFirst() {
    return isNewestFirst;
  }

  /** Faults extend the recovery only until the first refusal, as overload causes stalls too. */
  void recordFault(long nowNs) {
    if (nowNs >= sheddingEndNs) {
      recoveryEndNs = nowNs + RECOVERY_PERIOD_NS;
    }
  }

  /**
   * @param demandCount the running and the waiting requests, which is constant if the clients wait
   *     for their answers
   * @param clusterWaitingCount an estimate of the endpoint's waiting requests at all instances
   * @param hasRefused whether a request has been refused since the last tick
   */
  void tick(
      long longestWaitNs,
      int demandCount,
      long clusterWaitingCount,
      boolean isCongested,
      boolean hasRefused,
      long nowNs) {
    // Growth from a deep trough counts too, or one early peak would hide a standing queue.
    peakDemandCount =
        longestWaitNs <= SHORT_WAIT_NS
            ? demandCount
            : Math.min(peakDemandCount, demandCount + demandCount / 2);
    boolean hasGrown = demandCount > peakDemandCount + peakDemandCount / 8;
    if (hasGrown) {
      peakDemandCount = demandCount;
    }
    boolean isAtConnectionLimit =
        nowNs < surgeEndNs
            && clusterWaitingCount > LARGE_QUEUE_COUNT
            && demandCount > peakDemandCount - peakDemandCount / 4;
    if (hasGrown || isAtConnectionLimit) {
      surgeEndNs = nowNs + SURGE_PERIOD_NS;
    }
    if (isCongested && clusterWaitingCount > MAX_WARM_UP_QUEUE_COUNT) {
      endWarmUp();
    }
    if (isWarmingUp) {
      isShedding = false;
      isNewestFirst = false;
      return;
    }
    if (isCongested && (hasRefused || (nowNs < surgeEndNs && longestWaitNs > MAX_BURST_NS))) {
      sheddingEndNs = nowNs + SHEDDING_PERIOD_NS;
    }
    isShedding = isCongested && nowNs < sheddingEndNs && !isRecovering(nowNs);
    isNewestFirst = isShedding || (isCongested && nowNs < surgeEndNs && !isRecovering(nowNs));
  }
}
