package dev.pulsecache.protocol;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The instant at which a result expires. It has passed as soon as either clock says so, so a holder
 * whose wall clock is behind that of the handler's instance does not extend it.
 */
public record Expiry(long epochMs, long monotonicNs) {
  /** Keeps a result, and all that derives from it, tracked but never servable: shadow mode. */
  public static final Expiry NEVER_SERVABLE = new Expiry(Long.MAX_VALUE, Long.MIN_VALUE);

  private static final long MAX_REMAINING_MS = TimeUnit.DAYS.toMillis(3650);

  /** Returns the expiry at wall-clock time {@code epochMs} of {@code clock}. */
  public static Expiry at(long epochMs, Clock clock) {
    long nowNs = clock.getMonotonicNs();
    // The wall clock is truncated to milliseconds, so round it up.
    long nowMs = clock.getEpochMs() + 1;
    long remainingMs = Math.clamp(epochMs, nowMs, nowMs + MAX_REMAINING_MS) - nowMs;
    return new Expiry(epochMs, nowNs + TimeUnit.MILLISECONDS.toNanos(remainingMs));
  }

  /**
   * Returns the end of a lifetime that starts now. It has no wall-clock time, because it does not
   * state that the output changes then, so the audit compares the result until the end.
   */
  public static Expiry after(Duration lifetime, Clock clock) {
    long remainingNs =
        Math.clamp(
            TimeUnit.NANOSECONDS.convert(lifetime),
            0,
            TimeUnit.MILLISECONDS.toNanos(MAX_REMAINING_MS));
    return new Expiry(Long.MAX_VALUE, clock.getMonotonicNs() + remainingNs);
  }

  public static Expiry min(@Nullable Expiry first, Expiry second) {
    return first == null
        ? second
        : new Expiry(
            Math.min(first.epochMs, second.epochMs),
            Math.min(first.monotonicNs, second.monotonicNs));
  }

  /** Returns whether {@code first} passes no earlier than {@code second}. Null never passes. */
  public static boolean isNoEarlier(@Nullable Expiry first, @Nullable Expiry second) {
    return first == null
        || (second != null
            && first.epochMs >= second.epochMs
            && first.monotonicNs >= second.monotonicNs);
  }

  public boolean hasPassed(Clock clock) {
    return clock.getMonotonicNs() >= monotonicNs || clock.getEpochMs() >= epochMs;
  }
}
