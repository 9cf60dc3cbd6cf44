package dev.pulsecache.runtime.admission;

import java.util.DoubleSummaryStatistics;

/**
 * The latency at which a congested endpoint's limit settles. It is relative to the endpoint's own
 * latency without overload, so it suits slow networks, busy hosts and slow handlers. Event loop
 * only.
 */
final class LatencyTarget {
  // The delay that queues may add is a multiple of the usual latency, within bounds.
  private static final double USUAL_LATENCY_MULTIPLIER = 4;
  private static final double MIN_DELAY_NS = 30e6;
  private static final double MAX_DELAY_NS = 200e6;

  /** The recent latency is the moving average of this many successes. */
  private static final int SMOOTHING_COUNT = 64;

  /** Per tick. The usual latency doubles in 45 s, so it follows a cluster but not a surge. */
  private static final double USUAL_LATENCY_GROWTH = 1.0003;

  // A probe lasts for at least a second, and for more successes than start in one round trip.
  private static final int PROBE_TICK_COUNT = 50;
  private static final int MIN_PROBE_COUNT = 12;

  /** Less than the time for which a {@link Permit} can hold its slot, or no request were late. */
  private static final double MAX_TARGET_NS = 1.5e9;

  /** Whether every success so far may have been delayed by an overload. */
  private boolean hasOnlyQueuedSuccesses;

  private long successCount;
  private int probeTickCount;
  private DoubleSummaryStatistics probeLatenciesNs = new DoubleSummaryStatistics();
  private double minLatencyNs;
  private double recentLatencyNs;

  /** The lower envelope of the recent latency. */
  private double usualLatencyNs = MAX_DELAY_NS;

  double getValueNs(boolean isRecovering) {
    if (hasOnlyQueuedSuccesses && !isRecovering) {
      return MIN_DELAY_NS;
    }
    double delayNs = isRecovering ? MAX_DELAY_NS : USUAL_LATENCY_MULTIPLIER * usualLatencyNs;
    return Math.min(MAX_TARGET_NS, minLatencyNs + Math.clamp(delayNs, MIN_DELAY_NS, MAX_DELAY_NS));
  }

  /** Returns whether the endpoint is too slow for any target, even without a queue. */
  boolean isUnreachable() {
    return minLatencyNs + MAX_DELAY_NS > MAX_TARGET_NS;
  }

  void recordSuccess(double latencyNs, boolean isReported, boolean mayCauseQueue) {
    hasOnlyQueuedSuccesses =
        isReported && mayCauseQueue && (successCount == 0 || hasOnlyQueuedSuccesses);
    if (++successCount == 1) {
      minLatencyNs = isReported ? MAX_DELAY_NS : latencyNs;
    }
    recentLatencyNs += (latencyNs - recentLatencyNs) / Math.min(successCount, SMOOTHING_COUNT);
    if (probeTickCount > 0) {
      probeLatenciesNs.accept(latencyNs);
    }
    minLatencyNs = Math.min(minLatencyNs, latencyNs);
    if (successCount >= SMOOTHING_COUNT) {
      usualLatencyNs = Math.min(usualLatencyNs, recentLatencyNs);
    }
  }

  /**
   * @param isProbing whether so few requests run that they cause no queue. If that lasts, a low
   *     limit does not help, and their latency is the new normal.
   */
  void tick(boolean isCongested, boolean isProbing) {
    if (!isCongested) {
      usualLatencyNs = Math.min(MAX_DELAY_NS, usualLatencyNs * USUAL_LATENCY_GROWTH);
    }
    probeTickCount = Math.clamp(probeTickCount + (isProbing ? 1 : -1), 0, PROBE_TICK_COUNT);
    if (probeTickCount == PROBE_TICK_COUNT && probeLatenciesNs.getCount() >= MIN_PROBE_COUNT) {
      minLatencyNs = probeLatenciesNs.getMin();
      recentLatencyNs = probeLatenciesNs.getAverage();
      usualLatencyNs = recentLatencyNs;
      hasOnlyQueuedSuccesses = false;
      probeTickCount = 0;
    }
    if (probeTickCount == 0 && probeLatenciesNs.getCount() > 0) {
      probeLatenciesNs = new DoubleSummaryStatistics();
    }
  }
}
