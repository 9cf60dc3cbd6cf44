package dev.pulsecache.runtime.scheduler;

/**
 * Predicts whether an endpoint's next slice (a run from one blocking point to the next) is short
 * enough for the event loop. Updates from different carriers race; a lost sample is harmless.
 */
public final class SliceProfile {
  private static final int MAX_INLINE_MEAN_NS = 1_000_000;
  private static final int SMOOTHING_DIVISOR = 32;

  /** Limits the effect of one preemption or collector pause on the mean. */
  private static final int MAX_SAMPLE_NS = 8 * MAX_INLINE_MEAN_NS;

  private static final long STALL_NS = 100_000_000;
  private static final long STALL_PENALTY_NS = 10_000_000_000L;

  /** Starts above the limit, so that an unmeasured handler runs on a worker. */
  private int meanNs = 2 * MAX_INLINE_MEAN_NS;

  /** Confined to the event loop. */
  private long penaltyEndNs = Long.MIN_VALUE;

  boolean isShort(long nowNs) {
    return meanNs <= MAX_INLINE_MEAN_NS && nowNs >= penaltyEndNs;
  }

  void recordSlice(long durationNs) {
    meanNs += ((int) Math.min(durationNs, MAX_SAMPLE_NS) - meanNs) / SMOOTHING_DIVISOR;
  }

  /** Also keeps a handler with rare but very long slices, which the mean hides, off the loop. */
  void recordInlineSlice(long startNs, long endNs) {
    recordSlice(endNs - startNs);
    if (endNs - startNs > STALL_NS) {
      penaltyEndNs = endNs + STALL_PENALTY_NS;
    }
  }
}
