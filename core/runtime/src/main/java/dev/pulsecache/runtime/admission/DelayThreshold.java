package dev.pulsecache.runtime.admission;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * The age from which a request that has met a queue counts as delayed: a multiple of the usual
 * median latency. On a slow network nearly every request is older than a fixed threshold, and short
 * queues there raise throughput, because frames share packets. Event loop only.
 */
final class DelayThreshold {
  private static final int MEDIAN_MULTIPLIER = 10;
  private static final double MIN_NS = 20e6;
  private static final double MAX_NS = 250e6;

  /** The step per interval, which doubles the threshold in seven seconds. */
  private static final double STEP_FACTOR = 1.01;

  private final LongArrayFIFOQueue startTimesNs = new LongArrayFIFOQueue();
  private double thresholdNs = MIN_NS;

  // The current interval. Only unreported requests raise the threshold, so it follows no queue.
  private int requestCount;
  private int fastCount;
  private int slowUnreportedCount;

  boolean isExceeded(long ageNs) {
    return (double) ageNs >= thresholdNs;
  }

  void recordStart(long nowNs) {
    startTimesNs.enqueue(nowNs);
  }

  /** Returns how many requests, finished or not, have passed the threshold since the last call. */
  int pollEligibleCount(long nowNs) {
    int eligibleCount = 0;
    while (!startTimesNs.isEmpty() && isExceeded(nowNs - startTimesNs.firstLong())) {
      startTimesNs.dequeueLong();
      eligibleCount++;
    }
    return eligibleCount;
  }

  void recordLatency(long latencyNs, boolean wasReported) {
    requestCount++;
    if (!isExceeded(MEDIAN_MULTIPLIER * latencyNs)) {
      fastCount++;
    } else if (!wasReported) {
      slowUnreportedCount++;
    }
  }

  void finishInterval() {
    if (2 * slowUnreportedCount > requestCount) {
      thresholdNs = Math.min(MAX_NS, thresholdNs * STEP_FACTOR);
    } else if (2 * fastCount > requestCount) {
      thresholdNs = Math.max(MIN_NS, thresholdNs / STEP_FACTOR);
    }
    requestCount = 0;
    fastCount = 0;
    slowUnreportedCount = 0;
  }
}
