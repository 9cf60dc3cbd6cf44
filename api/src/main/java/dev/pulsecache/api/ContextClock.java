package dev.pulsecache.api;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneId;

/**
 * A handler's wall clock. Each read makes the handler's result, and every result derived from it,
 * expire when the same read would give another answer.
 */
public interface ContextClock extends InstantSource {
  /** Returns whether it is {@code instant} or later. If not, the result expires then. */
  boolean hasReached(Instant instant);

  /** Returns the date in {@code zone}. The result expires at the start of the next day. */
  LocalDate getDate(ZoneId zone);

  /**
   * Returns the time, rounded down to a multiple of {@code resolution} since the epoch. The result
   * expires at the next multiple.
   *
   * @param resolution a positive, whole number of milliseconds
   */
  Instant getTime(Duration resolution);

  /** Returns the time in milliseconds. The result is not cached; prefer the other methods. */
  @Override
  Instant instant();
}
