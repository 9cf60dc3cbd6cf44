package dev.pulsecache.runtime.handler;

/**
 * Counts the operations that have been in progress for a whole period, without a clock read or a
 * scan. Latency histograms show an operation only after it ends. Event loop only, except for {@link
 * #getStalledCount}.
 */
final class StallCounter {
  static final long PERIOD_NS = 500_000_000;

  private long period;
  private long periodEndNs = Long.MIN_VALUE;
  private int currentCount;
  private int previousCount;
  private int stalledCount;

  /** Returns the argument for {@link #recordEnd}. */
  long recordStart() {
    currentCount++;
    return period;
  }

  void recordEnd(long startPeriod) {
    if (startPeriod == period) {
      currentCount--;
    } else if (startPeriod == period - 1) {
      previousCount--;
    } else {
      stalledCount--;
    }
  }

  void tick(long nowNs) {
    if (nowNs >= periodEndNs) {
      periodEndNs = nowNs + PERIOD_NS;
      period++;
      stalledCount += previousCount;
      previousCount = currentCount;
      currentCount = 0;
    }
  }

  /** Includes every operation older than two periods, and none younger than one. */
  int getStalledCount() {
    return stalledCount;
  }
}
