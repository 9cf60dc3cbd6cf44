package dev.pulsecache.runtime.handler;

/**
 * The adaptive limit on the client requests that one entry endpoint has in progress. It falls while
 * many of those requests meet a congested instance, and is otherwise out of reach. One congested
 * instance among many therefore throttles nobody; it sheds its own calls. Event loop only.
 */
final class ConcurrencyLimit {
  /** Bounds the memory of waiting requests and of handlers that never return. */
  static final int MAX_LIMIT = 50_000;

  static final long INTERVAL_NS = 100_000_000;

  private static final double MIN_LIMIT = 8;
  private static final double DECREASE_FACTOR = 0.8;
  private static final double INCREASE_FACTOR = 1.1;
  private static final double MAX_CONGESTED_SHARE = 0.3;

  /** A cold JVM looks congested at any load, and only serving requests warms it up. */
  private static final int WARM_UP_REQUEST_COUNT = 200;

  private int remainingWarmUpCount = WARM_UP_REQUEST_COUNT;
  private double limit = MAX_LIMIT;
  private int requestCount;

  // The current interval.
  private int peakRequestCount;
  private int admittedCount;
  private int congestedCount;

  boolean tryAcquire() {
    if (remainingWarmUpCount > 0) {
      remainingWarmUpCount--;
    } else if (requestCount >= limit) {
      return false;
    }
    admittedCount++;
    peakRequestCount = Math.max(peakRequestCount, ++requestCount);
    return true;
  }

  void release() {
    requestCount--;
  }

  /** Counts an admitted request that has met congestion, here or at any depth. */
  void recordCongestion() {
    congestedCount++;
  }

  /** An interval without admissions, in which a backlog drains, says nothing about the limit. */
  void finishInterval() {
    if (admittedCount > 0 && congestedCount > admittedCount * MAX_CONGESTED_SHARE) {
      limit = Math.max(MIN_LIMIT, Math.min(limit, peakRequestCount) * DECREASE_FACTOR);
    } else if (admittedCount > 0 || requestCount < limit + 1) {
      limit = Math.min(MAX_LIMIT, limit * INCREASE_FACTOR);
    }
    peakRequestCount = requestCount;
    admittedCount = 0;
    congestedCount = 0;
  }
}
