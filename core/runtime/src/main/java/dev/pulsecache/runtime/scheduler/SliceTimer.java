package dev.pulsecache.runtime.scheduler;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import org.jspecify.annotations.Nullable;

/** Times the consecutive slices of one carrier for their {@link SliceProfile}. */
final class SliceTimer {
  private long startNs;
  private @Nullable ThreadStopwatch stopwatch;

  void startSlice(SliceProfile profile, long nowNs) {
    startNs = nowNs;
    stopwatch = profile.needsActiveTime() ? new ThreadStopwatch() : null;
  }

  /** Returns the duration that the profile recorded. */
  @CanIgnoreReturnValue
  long finishSlice(SliceProfile profile, long nowNs) {
    long elapsedNs = nowNs - startNs;
    return stopwatch == null || elapsedNs <= SliceProfile.MAX_ELAPSED_SAMPLE_NS
        ? profile.recordElapsedTime(elapsedNs)
        : profile.recordSlice(stopwatch.measureActiveNs(), elapsedNs);
  }
}
