package dev.pulsecache.runtime.admission;

/**
 * The adaptive limit on the client requests of one endpoint that an instance has in progress. It
 * may be a fraction of one request. Event loop only. See journal/one-limiter.md.
 *
 * <p>The limit falls only while two signals agree: the cluster reports congestion, and the latency
 * is above the {@link LatencyTarget}. Either alone also occurs with spare capacity. Each request
 * moves the limit by its share of one step, so the limit takes one step per round trip. A step is
 * proportional to the error but bounded, so a minority of very slow requests is outvoted, except
 * during a recovery: see journal/overdue-requests.md.
 */
final class ConcurrencyLimit {
  /** The limit of an endpoint that uses less than half of it. */
  private static final double IDLE_LIMIT = 16;

  /** A step removes this share of the latency's error, on a logarithmic scale. */
  private static final double GAIN = 0.5;

  /** Above this share, late requests without a report count too, as many queues have none. */
  private static final double MAX_REPORTED_SHARE = 0.1;

  /** The time constant with which the statistics decay. */
  private static final double DECAY_NS = 400e6;

  private static final double PEAK_START_DECAY_NS = 10e9;

  /** The share of the minimum that each step adds, so that different instances converge. */
  private static final double ADDITIVE_SHARE = 0.0625;

  /** A request that outlasts its slot shows that many more slots will be needed. */
  private static final int SLOW_REQUEST_WEIGHT = 4;

  /** Below this mean step, the endpoint is congested. A settled limit has a mean step of 0. */
  private static final double CONGESTED_STEP = 0.25;

  /**
   * Above this share of slots with overdue requests, no step exceeds {@link #OVERDUE_STEP}. Fast
   * requests give most of the samples, and would otherwise raise the limit while queues grow.
   */
  private static final double MAX_OVERDUE_SHARE = 0.25;

  private static final double OVERDUE_STEP = -0.25;

  private int overdueCount;
  private double limit = IDLE_LIMIT;
  private double minLimit = 1;
  private double reservedLimit;

  // These decay.
  private double startCount;
  private double peakStartCount;
  private double sampleCount;
  private double reportedCount;
  private double peakDemandCount;
  private double stepSum;

  double getValue() {
    return Math.max(limit, reservedLimit);
  }

  /** Returns whether the recent samples call for a lower limit, or for about the same. */
  boolean isCongested() {
    return stepSum < CONGESTED_STEP * (sampleCount - 1);
  }

  /** Returns the slots that the endpoint would use without its reserved limit. */
  double getUsedValue() {
    return Math.min(limit, peakDemandCount);
  }

  /** Returns how many requests start in {@code durationNs} at the highest recent rate. */
  double estimatePeakStartCount(long durationNs) {
    return peakStartCount * (double) durationNs / DECAY_NS;
  }

  void recordStart() {
    startCount++;
  }

  void recordReport() {
    reportedCount++;
  }

  /** Counts the slots of requests that a queue has delayed beyond the target in a recovery. */
  void addOverdueCount(int delta) {
    overdueCount += delta;
  }

  void recordDemand(int demandCount) {
    peakDemandCount = Math.max(peakDemandCount, demandCount);
  }

  void dropToMinimum() {
    limit = minLimit;
  }

  boolean isAtMinimum() {
    return getValue() <= minLimit;
  }

  /**
   * Adapts the limit to a request that leaves its slot.
   *
   * @param latencyRatio its age, divided by the {@link LatencyTarget}
   */
  void recordSample(double latencyRatio, boolean isReported, boolean isFinished, int slotCount) {
    double latencyStep = -GAIN * Math.log(latencyRatio);
    double reportStep = 1 - reportedCount / (startCount + 1) / MAX_REPORTED_SHARE;
    double step = Math.clamp(isReported ? latencyStep : Math.max(reportStep, latencyStep), -1, 1);
    if (overdueCount > MAX_OVERDUE_SHARE * slotCount) {
      step = Math.min(step, OVERDUE_STEP);
    }
    sampleCount++;
    stepSum += step;
    if (step < 0) {
      limit = Math.min(limit, Math.max(1, peakDemandCount));
    }
    int weight = step > 0 && !isFinished ? SLOW_REQUEST_WEIGHT : 1;
    double stepShare = Math.min(1, weight / Math.max(limit, slotCount));
    limit = limit * Math.exp(step * stepShare) + ADDITIVE_SHARE * minLimit * stepShare;
    clampLimit();
  }

  void tick(double newMinLimit, double newReservedLimit, int demandCount, long elapsedNs) {
    double decay = Math.exp((double) -elapsedNs / DECAY_NS);
    minLimit = newMinLimit;
    reservedLimit = newReservedLimit;
    peakStartCount =
        Math.max(startCount, peakStartCount * Math.exp((double) -elapsedNs / PEAK_START_DECAY_NS));
    startCount *= decay;
    sampleCount *= decay;
    reportedCount *= decay;
    stepSum *= decay;
    peakDemandCount = Math.max(demandCount, peakDemandCount * decay);
    clampLimit();
  }

  /** A limit near the concurrency in use stops admission as soon as the cluster stops answering. */
  private void clampLimit() {
    limit = Math.max(minLimit, Math.min(limit, Math.max(IDLE_LIMIT, 2 * peakDemandCount)));
  }
}
