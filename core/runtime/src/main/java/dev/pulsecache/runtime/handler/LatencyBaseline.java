package dev.pulsecache.runtime.handler;

/**
 * The usual latency of one entry endpoint. It falls within a second and rises over several, so it
 * learns a slow network or handler, but not a queue that overload builds. Each request is weighted
 * by its latency, so an endpoint that is often slow has a high baseline. Event loop only.
 */
final class LatencyBaseline {
  private static final long MAX_EXTRA_LATENCY_NS = 30_000_000;
  private static final int RISE_INTERVAL_COUNT = 64;
  private static final int FALL_INTERVAL_COUNT = 8;

  private long baselineNs;

  /** The lowest latency ever, which is known sooner than the baseline. 0 before the first. */
  private long minLatencyNs;

  // The current interval.
  private double latencySum;
  private double squaredLatencySum;

  boolean isSlow(long latencyNs) {
    return latencyNs > 2 * Math.max(baselineNs, minLatencyNs) + MAX_EXTRA_LATENCY_NS;
  }

  void recordLatency(long latencyNs) {
    minLatencyNs = minLatencyNs == 0 ? latencyNs : Math.min(minLatencyNs, latencyNs);
    latencySum += (double) latencyNs;
    squaredLatencySum += (double) latencyNs * (double) latencyNs;
  }

  /** Moves the baseline towards the interval's mean, but not upwards if {@code isOverloaded}. */
  void finishInterval(boolean isOverloaded) {
    long differenceNs = latencySum == 0 ? 0 : (long) (squaredLatencySum / latencySum) - baselineNs;
    if (differenceNs < 0) {
      baselineNs += differenceNs / FALL_INTERVAL_COUNT;
    } else if (!isOverloaded) {
      baselineNs += differenceNs / RISE_INTERVAL_COUNT;
    }
    latencySum = 0;
    squaredLatencySum = 0;
  }
}
