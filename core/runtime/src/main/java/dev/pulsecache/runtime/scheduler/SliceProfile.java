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
   * add to the competition for cores, so it only makes the next slices use a {@link
   * ThreadStopwatch}.
   */
  static final int MAX_ELAPSED_SAMPLE_NS = 500_000;

  private static final int STOPWATCH_SLICE_COUNT = 16;
  private static final int MAX_ACTIVE_SAMPLE_NS = 8 * MAX_INLINE_MEAN_NS;

  private static final long MIN_PENALTY_NS = 100_000_000;
  private static final long MAX_PENALTY_NS = 10_000_000_000L;

  /** Starts above the limit, so that an unmeasured handler runs on a worker. */
  private int meanNs = 2 * MAX_INLINE_MEAN_NS;

  private int remainingStopwatchSliceCount = STOPWATCH_SLICE_COUNT;

  // Confined to the event loop.
  private long penaltyEndNs = Long.MIN_VALUE;
  private long penaltyNs = MIN_PENALTY_NS;

  boolean isShort(long nowNs) {
    return meanNs <= MAX_INLINE_MEAN_NS && nowNs >= penaltyEndNs;
  }

  int getMeanNs() {
    return meanNs;
  }

  boolean needsActiveTime() {
    return remainingStopwatchSliceCount > 0;
  }

  /** Records a slice that was timed by the wall clock, and returns the capped sample. */
  int recordElapsedTime(long elapsedNs) {
    return addSample(elapsedNs, MAX_ELAPSED_SAMPLE_NS);
  }

  /** Records a duration that excludes waits for a core, and returns the capped sample. */
  @CanIgnoreReturnValue
  int recordSlice(long activeNs) {
    return addSample(activeNs, MAX_ACTIVE_SAMPLE_NS);
  }

  private int addSample(long durationNs, int capNs) {
    remainingStopwatchSliceCount =
        durationNs > MAX_ELAPSED_SAMPLE_NS
            ? STOPWATCH_SLICE_COUNT
            : Math.max(0, remainingStopwatchSliceCount - 1);
    int sampleNs = (int) Math.min(durationNs, capNs);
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
