package dev.pulsecache.runtime.admission;

/**
 * The adaptive limit on the client requests that an instance has in progress. It may be a fraction
 * of one request. Event loop only. See journal/overload.md.
 *
 * <p>It seeks the concurrency at which a given share of the requests is delayed by a queue, so a
 * few slow hosts among many do not lower it. Its steps grow while they have the same direction,
 * because a cluster's capacity changes twentyfold with the content of its caches. Without
 * congestion it stays just above the concurrency in use, and every timely answer raises it. A stall
 * therefore stops admission at once, before any delay has been reported.
 */
final class ConcurrencyLimit {
  static final long INTERVAL_NS = 100_000_000;

  private static final double IDLE_LIMIT = 64;

  /** The consecutive intervals after which a step doubles or halves the limit. */
  private static final int MAX_RISE_STREAK = 8;

  private static final int MAX_FALL_STREAK = 4;

  /** In sustained overload, the limit rises by the smallest step for so long after a fall. */
  private static final int SLOW_RISE_INTERVAL_COUNT = 10;

  /** Makes the limits of different instances converge. */
  private static final double ADDITIVE_INCREASE = 0.25;

  /** A request that outlasts its slot shows that many more slots will be needed. */
  private static final int SLOW_REQUEST_INCREASE = 8;

  private final double targetDelayedShare;
  private double minLimit = 1;
  private double limit = IDLE_LIMIT;

  /** The consecutive intervals with few delays or, if negative, with many. */
  private int streak = MAX_RISE_STREAK;

  private long intervalsSinceFall;

  // The current interval.
  private int peakSlotCount;
  private int timelyCount;
  private int delayedCount;
  private double delayedLimitSum;

  ConcurrencyLimit(double targetDelayedShare) {
    this.targetDelayedShare = targetDelayedShare;
  }

  double getValue() {
    return limit;
  }

  boolean isAboveMinimum() {
    return limit > minLimit;
  }

  void setMinimum(double newMinLimit) {
    minLimit = newMinLimit;
  }

  void recordSlotCount(int slotCount) {
    peakSlotCount = Math.max(peakSlotCount, slotCount);
  }

  /**
   * Records a request that leaves its slot without a delay.
   *
   * @param demandCount the requests that have a slot or wait for one
   */
  void recordTimelyRequest(int demandCount, boolean isFinished, boolean isShedding) {
    timelyCount++;
    if (!(isFinished && isShedding)
        && streak == MAX_RISE_STREAK
        && demandCount > limit
        && 4 * delayedCount < timelyCount) {
      limit += isFinished ? 1 : SLOW_REQUEST_INCREASE;
    }
  }

  /** Records a delay of a request that was admitted under {@code startLimit}. */
  void recordDelayedRequest(double startLimit) {
    delayedCount++;
    delayedLimitSum += startLimit;
  }

  /**
   * Adapts the limit. Call it every {@link #INTERVAL_NS}. Returns whether too many requests were
   * delayed.
   *
   * @param eligibleCount the requests that could have become delayed in this interval. While none
   *     is admitted, only slow ones are left, and their share of the samples means nothing.
   */
  boolean finishInterval(int slotCount, int eligibleCount, boolean isShedding) {
    boolean isCongested = false;
    double maxLimit = Math.max(IDLE_LIMIT, Math.max(1.25 * peakSlotCount, 0.9 * limit));
    if (timelyCount + delayedCount > 0) {
      int sampleCount = Math.max(eligibleCount, timelyCount + delayedCount);
      double delayedShare = (double) delayedCount / sampleCount;
      // Without the standard error, chance alone would keep a low limit low.
      if (delayedShare > targetDelayedShare + 0.5 / Math.sqrt(sampleCount)) {
        double excess = (delayedShare - targetDelayedShare) / (1 - targetDelayedShare);
        streak = excess > 0.5 ? Math.clamp(streak - 1, -MAX_FALL_STREAK, -1) : -1;
        intervalsSinceFall = 0;
        isCongested = true;
        // Requests that were admitted before a fall say nothing about the limit after it.
        double concurrency = Math.min(delayedLimitSum / delayedCount, Math.max(1, peakSlotCount));
        limit = Math.min(limit, concurrency * Math.pow(2, excess * streak / MAX_FALL_STREAK));
      } else if (delayedShare <= targetDelayedShare) {
        double headroom = 1 - delayedShare / targetDelayedShare;
        streak = headroom > 0.5 ? Math.clamp(streak + 1, 1, MAX_RISE_STREAK) : Math.max(1, streak);
        if (isShedding && intervalsSinceFall < SLOW_RISE_INTERVAL_COUNT) {
          streak = 1;
        }
        limit = limit * Math.pow(2, headroom * streak / MAX_RISE_STREAK) + ADDITIVE_INCREASE;
      }
    }
    limit = Math.max(minLimit, Math.min(limit, maxLimit));
    intervalsSinceFall++;
    peakSlotCount = slotCount;
    timelyCount = 0;
    delayedCount = 0;
    delayedLimitSum = 0;
    return isCongested;
  }
}
