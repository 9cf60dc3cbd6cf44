package dev.pulsecache.runtime.admission;

import java.util.Collection;

/**
 * An estimate of the work that one entry endpoint has caused recently, and a limit for it while
 * nearly all of its requests are delayed. The timely requests of cheap endpoints hide that from the
 * {@link ConcurrencyLimit}. Event loop only.
 */
final class EndpointLoad {
  private static final double WORK_DECAY = 0.9;

  /** Lets the cost follow a handler that has become slower. It doubles in seven seconds. */
  private static final double COST_GROWTH = 1.01;

  private static final double MAX_DELAYED_SHARE = 0.8;
  private static final double LIMIT_STEP_FACTOR = 1.25;

  /** The least latency of a successful request, which excludes queueing. 0 before the first. */
  private double costNs;

  private double requestCount;

  // Recent requests, with the decay of the work.
  private double recentTimelyCount;
  private double recentDelayedCount;
  private double recentRefusedCount;

  /** Whether a callee refuses most of its requests, while those of other endpoints are timely. */
  boolean isRefusedAlone;

  final BacklogLimit backlog = new BacklogLimit();

  int slotCount;
  long lastReleaseNs = Long.MIN_VALUE;
  private double slotLimit = Double.POSITIVE_INFINITY;

  // The current interval.
  int timelyCount;
  int delayedCount;
  int refusedCount;
  private boolean hadSuccess;

  void recordStart() {
    requestCount++;
    slotCount++;
  }

  void recordSuccess(long latencyNs) {
    backlog.recordSuccess(latencyNs);
    hadSuccess = true;
    costNs = costNs == 0 ? (double) latencyNs : Math.min(costNs, (double) latencyNs);
  }

  long getCostNs() {
    return (long) costNs;
  }

  double getWorkNs() {
    return requestCount * costNs;
  }

  boolean isLimited() {
    return Double.isFinite(slotLimit);
  }

  boolean hasFreeSlot() {
    return slotCount < slotLimit;
  }

  /** Call it before {@link #finishInterval}, if the endpoint has a queue of its own. */
  void adaptLimit(Collection<EndpointLoad> allEndpoints, double minLimit) {
    boolean areOthersTimely =
        allEndpoints.stream()
                .filter(other -> !other.equals(this))
                .mapToInt(other -> other.timelyCount - other.delayedCount)
                .sum()
            > 0;
    if (areOthersTimely && delayedCount > MAX_DELAYED_SHARE * (delayedCount + timelyCount)) {
      slotLimit = Math.max(minLimit, Math.min(slotLimit, slotCount) / LIMIT_STEP_FACTOR);
    } else if (slotLimit > 2 * slotCount) {
      slotLimit = Double.POSITIVE_INFINITY;
    } else if (!areOthersTimely || timelyCount > delayedCount) {
      slotLimit *= LIMIT_STEP_FACTOR;
    }
  }

  /** Call it after {@link #finishInterval} of all endpoints. */
  void updateRefusedAlone(Collection<EndpointLoad> allEndpoints) {
    isRefusedAlone =
        recentRefusedCount > recentTimelyCount
            && allEndpoints.stream()
                    .filter(other -> other.recentRefusedCount <= other.recentTimelyCount)
                    .mapToDouble(other -> other.recentTimelyCount - other.recentDelayedCount)
                    .sum()
                > 0;
  }

  void finishInterval() {
    recentTimelyCount = recentTimelyCount * WORK_DECAY + timelyCount;
    recentDelayedCount = recentDelayedCount * WORK_DECAY + delayedCount;
    recentRefusedCount = recentRefusedCount * WORK_DECAY + refusedCount;
    refusedCount = 0;
    timelyCount = 0;
    delayedCount = 0;
    costNs *= hadSuccess ? COST_GROWTH : 1;
    hadSuccess = false;
    requestCount *= WORK_DECAY;
  }
}
