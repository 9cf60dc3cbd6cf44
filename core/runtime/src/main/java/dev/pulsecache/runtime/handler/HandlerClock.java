package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.ContextClock;
import dev.pulsecache.protocol.UnsavedReason;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/** The node's wall clock, with each read recorded as an expiry of {@code context}'s result. */
record HandlerClock(HandlerContext context) implements ContextClock {
  @Override
  public boolean hasReached(Instant instant) {
    if (!readTime().isBefore(instant)) {
      return true;
    }
    context.expireAt(instant);
    return false;
  }

  @Override
  public LocalDate getDate(ZoneId zone) {
    LocalDate date = LocalDate.ofInstant(readTime(), zone);
    context.expireAt(date.plusDays(1).atStartOfDay(zone).toInstant());
    return date;
  }

  @Override
  public Instant getTime(Duration resolution) {
    long resolutionMs = resolution.toMillis();
    if (resolutionMs <= 0 || !resolution.equals(Duration.ofMillis(resolutionMs))) {
      throw new IllegalArgumentException(
          "resolution must be a positive, whole number of milliseconds: " + resolution);
    }
    long nowMs = readTime().toEpochMilli();
    Instant time = Instant.ofEpochMilli(nowMs - Math.floorMod(nowMs, resolutionMs));
    context.expireAt(time.plus(resolution));
    return time;
  }

  @Override
  public Instant instant() {
    context.markUnsaved(UnsavedReason.NONDETERMINISTIC);
    return readTime();
  }

  private Instant readTime() {
    return Instant.ofEpochMilli(context.getScope().readEpochMs());
  }
}
