package dev.pulsecache.runtime.admission;

import java.util.concurrent.atomic.LongAdder;

/**
 * Compares the arrival rate of an endpoint with the highest rate that it has recently served.
 * Congestion without excess demand comes from a slow host or a cold cache, and a lower limit may
 * not shorten it at all. Event loop only, unless a method says otherwise. See
 * journal/saturated-hosts.md.
 */
final class DemandMonitor {
  /** Above the random variation of the arrivals. */
  private static final double MAX_DEMAND_RATIO = 1.2;

  /** The time constant of the moving sums. */
  private static final double DECAY_NS = 1e9;

  /** The time constant of the peak. After a lasting loss of capacity, the demand is an excess. */
  private static final double PEAK_DECAY_NS = 60e9;

  private static final long LOSS_PERIOD_NS = 30_000_000_000L;

  private long excessEndNs = Long.MIN_VALUE;
  private long lossEndNs = Long.MIN_VALUE;
  private final LongAdder newArrivalCount = new LongAdder();

  // These decay.
  private double arrivalCount;
  private double successCount;
  private double peakSuccessCount;

  /** Thread-safe. */
  void recordArrival() {
    newArrivalCount.increment();
  }

  void recordSuccess() {
    successCount++;
  }

  /** Returns whether the endpoint has recently fallen far behind a rate that it had served. */
  boolean hasLostGoodput(long nowNs) {
    return nowNs < lossEndNs;
  }

  private boolean isDemandExcessive() {
    return arrivalCount >= MAX_DEMAND_RATIO * peakSuccessCount;
  }

  void tick(long elapsedNs, long nowNs) {
    double decay = Math.exp((double) -elapsedNs / DECAY_NS);
    arrivalCount = (arrivalCount + (double) newArrivalCount.sumThenReset()) * decay;
    successCount *= decay;
    peakSuccessCount =
        Math.max(successCount, peakSuccessCount * Math.exp((double) -elapsedNs / PEAK_DECAY_NS));
    if (isDemandExcessive()) {
      excessEndNs = nowNs + 8_000_000_000L;
      lossEndNs = Long.MIN_VALUE;
    } else if (nowNs >= excessEndNs && arrivalCount > MAX_DEMAND_RATIO * successCount) {
      lossEndNs = nowNs + LOSS_PERIOD_NS;
    }
  }
}
