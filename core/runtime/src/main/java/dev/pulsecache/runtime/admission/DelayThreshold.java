package dev.pulsecache.runtime.admission;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * The age from which a request that has met a queue counts as delayed: a multiple of the network's
 * latency. On a slow network nearly every request is older than a fixed threshold, and short queues
 * there raise throughput, because frames share packets. Event loop only.
 */
final class DelayThreshold {
  private static final int LATENCY_MULTIPLIER = 40;
  private static final long MIN_NS = 30_000_000;
  private static final long MAX_NS = 250_000_000;

  private static final int EXTENSION_FACTOR = 3;

  private final LongArrayFIFOQueue startTimesNs = new LongArrayFIFOQueue();
  private final int delayFactor;
  private long thresholdNs = MIN_NS;
  private boolean isExtended;

  DelayThreshold(int delayFactor) {
    this.delayFactor = delayFactor;
  }

  void updateValue(long networkLatencyNs, boolean isWarmingUp) {
    thresholdNs =
        isWarmingUp ? MAX_NS : Math.clamp(LATENCY_MULTIPLIER * networkLatencyNs, MIN_NS, MAX_NS);
  }

  /** Extends the threshold while a lower criticality can still relieve the same congestion. */
  void setExtended(boolean newIsExtended) {
    isExtended = newIsExtended;
  }

  boolean isExceeded(long ageNs) {
    return ageNs >= thresholdNs * delayFactor * (isExtended ? EXTENSION_FACTOR : 1);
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
}
