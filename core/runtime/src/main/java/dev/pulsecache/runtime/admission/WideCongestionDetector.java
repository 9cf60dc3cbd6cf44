package dev.pulsecache.runtime.admission;

import java.util.concurrent.atomic.LongAdder;

/**
 * Detects the periods in which the whole cluster may be overloaded, so that every congestion notice
 * counts in full. The limits would otherwise overshoot before most calls report a queue. Event loop
 * only, unless a method says otherwise. See journal/slow-minority.md.
 */
final class WideCongestionDetector {
  /** A fault makes requests cold for about this long. */
  private static final long FAULT_PERIOD_NS = 10_000_000_000L;

  /** A limited overload has gaps in which only a minority of the calls meet a queue. */
  private static final long OVERLOAD_PERIOD_NS = 3_000_000_000L;

  private static final double MAX_REPORTED_SHARE = 0.1;
  private static final double SURGE_RATIO = 1.5;

  /** Fewer requests in a short window are noise. */
  private static final double MIN_REQUEST_COUNT = 20;

  // The time constants with which the counts decay.
  private static final double SHORT_WINDOW_NS = 200e6;
  private static final double LONG_WINDOW_NS = 2e9;

  private final LongAdder newArrivalCount = new LongAdder();
  private double recentArrivalCount;

  /** Scaled to the short window. It does not follow a surge that is being shed. */
  private double usualArrivalCount;

  private double startCount;
  private double reportedCount;
  private long endNs = Long.MIN_VALUE;

  boolean isDetected(long nowNs) {
    return nowNs < endNs;
  }

  /** Reports a fault that affects most results. */
  void recordFault(long nowNs) {
    endNs = nowNs + FAULT_PERIOD_NS;
  }

  /** Thread-safe. */
  void recordArrival() {
    newArrivalCount.increment();
  }

  void recordStart() {
    startCount++;
  }

  /** Counts a request that has met a queue that is not a minority's. */
  void recordReport() {
    reportedCount++;
  }

  void tick(boolean isShedding, long elapsedNs, long nowNs) {
    recentArrivalCount += (double) newArrivalCount.sumThenReset();
    if (recentArrivalCount > SURGE_RATIO * usualArrivalCount + MIN_REQUEST_COUNT
        || reportedCount > MAX_REPORTED_SHARE * (startCount + MIN_REQUEST_COUNT)) {
      endNs = Math.max(endNs, nowNs + OVERLOAD_PERIOD_NS);
    }
    if (!isShedding || !isDetected(nowNs)) {
      double weight = 1 - Math.exp((double) -elapsedNs / LONG_WINDOW_NS);
      usualArrivalCount += weight * (recentArrivalCount - usualArrivalCount);
    }
    double decay = Math.exp((double) -elapsedNs / SHORT_WINDOW_NS);
    recentArrivalCount *= decay;
    startCount *= decay;
    reportedCount *= decay;
  }
}
