package dev.pulsecache.runtime.admission;

/**
 * Detects a queue that no process reports, such as that of a handler's connection pool. Latency
 * alone cannot tell it from a slow handler, so the evidence is that most requests time out after
 * even the successes have become nearly that slow. Event loop only.
 */
final class HandlerQueueDetector {
  /** The moving averages cover about this many requests. */
  private static final int SMOOTHING_COUNT = 8;

  /** A queue is assumed for this long after the endpoint was last congested. */
  private static final long HOLD_NS = 30_000_000_000L;

  private double timeoutShare;
  private double successLatencyNs;
  private long endNs = Long.MIN_VALUE;

  boolean isDetected(long nowNs) {
    return nowNs < endNs;
  }

  void recordSuccess(long latencyNs) {
    timeoutShare -= timeoutShare / SMOOTHING_COUNT;
    successLatencyNs += ((double) latencyNs - successLatencyNs) / SMOOTHING_COUNT;
  }

  /** Returns whether this timeout, which had no report, reveals a queue. */
  boolean recordTimeout(long latencyNs, long nowNs) {
    timeoutShare += (1 - timeoutShare) / SMOOTHING_COUNT;
    if (isDetected(nowNs) || timeoutShare < 0.75 || successLatencyNs < 0.5 * (double) latencyNs) {
      return false;
    }
    endNs = nowNs + HOLD_NS;
    return true;
  }

  /**
   * @param isHandlerSlow whether requests are slow even at the minimum limit
   */
  void tick(boolean isCongested, boolean isHandlerSlow, long nowNs) {
    if (isDetected(nowNs) && (isCongested || isHandlerSlow)) {
      endNs = isHandlerSlow ? nowNs : nowNs + HOLD_NS;
    }
  }
}
