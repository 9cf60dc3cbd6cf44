package dev.pulsecache.runtime.scheduler;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/**
 * Predicts whether an endpoint's next slice (a run from one blocking point to the next) is short
 * enough for the event loop. Updates from different carriers race; a lost sample is harmless.
 */
final class SliceProfile {
  private static final int MAX_INLINE_MEAN_NS = 1_000_000;
  private static final int SMOOTHING_DIVISOR = 32;

  /**
   * A longer slice may have waited for a core. That must not move work to more threads, which would
   * add to the competition for cores, so it only counts towards the use of a {@link
   * ThreadStopwatch}.
   */
  static final int MAX_ELAPSED_SAMPLE_NS = 500_000;

  private static final int MAX_SAMPLE_NS = 8 * MAX_INLINE_MEAN_NS;

  private static final long MIN_PENALTY_NS = 100_000_000;
  private static final long MAX_PENALTY_NS = 10_000_000_000L;

  /** Starts above the limit, so that an unmeasured handler runs on a worker. */
  private int meanNs = 2 * MAX_INLINE_MEAN_NS;

  /** Includes the waits for a core, so it is an upper bound of the mean active time. */
  private int elapsedMeanNs = meanNs;

  // Confined to the event loop.
  private long penaltyEndNs = Long.MIN_VALUE;
  private long penaltyNs = MIN_PENALTY_NS;

  boolean isShort(long nowNs) {
    return meanNs <= MAX_INLINE_MEAN_NS && nowNs >= penaltyEndNs;
  }

  int getMeanNs() {
    return meanNs;
  }

  /**
   * A stopwatch makes system calls, so it is used only if the slices may be too long on average.
   */
  boolean needsActiveTime() {
    return elapsedMeanNs > MAX_ELAPSED_SAMPLE_NS;
  }

  /** Records a slice that was timed only by the wall clock, and returns the capped sample. */
  int recordElapsedTime(long elapsedNs) {
    return recordSlice(Math.min(elapsedNs, MAX_ELAPSED_SAMPLE_NS), elapsedNs);
  }

  /** Returns the capped sample of {@code activeNs}, which excludes waits for a core. */
  @CanIgnoreReturnValue
  int recordSlice(long activeNs, long elapsedNs) {
    elapsedMeanNs += ((int) Math.min(elapsedNs, MAX_SAMPLE_NS) - elapsedMeanNs) / SMOOTHING_DIVISOR;
    int sampleNs = (int) Math.min(activeNs, MAX_SAMPLE_NS);
    meanNs += (sampleNs - meanNs) / SMOOTHING_DIVISOR;
    return sampleNs;
  }

  /**
   * Keeps a handler with rare but very long slices, which the mean hides, off the loop. The first
   * penalty is short, because a busy machine also causes preemptions.
   */
  void recordPreemption(long nowNs) {
    boolean isRepeated = nowNs < penaltyEndNs + MAX_PENALTY_NS;
    penaltyNs = isRepeated ? Math.min(4 * penaltyNs, MAX_PENALTY_NS) : MIN_PENALTY_NS;
    penaltyEndNs = nowNs + penaltyNs;
  }
}
