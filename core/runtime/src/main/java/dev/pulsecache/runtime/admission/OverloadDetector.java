package dev.pulsecache.runtime.admission;

/** Tells sustained overload from a burst, by the admission queue. Event loop only. */
final class OverloadDetector {
  /** A burst lasts while the wait is above this. */
  private static final long SHORT_WAIT_NS = 100_000_000;

  // A burst whose queue grows beyond both of these is sustained overload.
  private static final long MAX_BURST_NS = 2_000_000_000L;
  private static final long MAX_BURST_WAIT_NS = 1_000_000_000;

  private static final int MAX_WAITING_COUNT = 8192;

  /** Sustained overload ends this long after the last refusal. */
  private static final long RECOVERY_PERIOD_NS = 1_000_000_000;

  private long lastShortWaitNs;

  /** The queue has grown when it exceeds this, which is an eighth above its last peak. */
  private int growthThresholdCount;

  private long overloadEndNs = Long.MIN_VALUE;

  OverloadDetector(long nowNs) {
    this.lastShortWaitNs = nowNs;
  }

  boolean isSustained(long nowNs) {
    return nowNs < overloadEndNs;
  }

  void extendOverload(long nowNs) {
    overloadEndNs = nowNs + RECOVERY_PERIOD_NS;
  }

  void recordQueueLength(int waitingCount, long nowNs) {
    if (waitingCount > MAX_WAITING_COUNT) {
      extendOverload(nowNs);
    }
  }

  /** Clients that wait for their answers form a queue that does not grow, and need no refusals. */
  void recordWait(long waitNs, int waitingCount, long nowNs) {
    if (waitNs <= SHORT_WAIT_NS) {
      lastShortWaitNs = nowNs;
      growthThresholdCount = 0;
    } else if (waitingCount > growthThresholdCount) {
      growthThresholdCount = waitingCount + waitingCount / 8;
      if (waitNs > MAX_BURST_WAIT_NS && nowNs - lastShortWaitNs > MAX_BURST_NS) {
        extendOverload(nowNs);
      }
    }
  }
}
