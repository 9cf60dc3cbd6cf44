package dev.pulsecache.sidecar;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The values of {@code grpc-timeout}: at most eight digits, and the letter of a unit. */
final class GrpcTimeouts {
  private static final String UNIT_LETTERS = "numSMH";
  private static final List<TimeUnit> UNITS =
      List.of(
          TimeUnit.NANOSECONDS,
          TimeUnit.MICROSECONDS,
          TimeUnit.MILLISECONDS,
          TimeUnit.SECONDS,
          TimeUnit.MINUTES,
          TimeUnit.HOURS);
  private static final Pattern SYNTAX = Pattern.compile("\\d{1,8}[" + UNIT_LETTERS + "]");
  private static final long MAX_VALUE = 99_999_999;

  private GrpcTimeouts() {}

  /**
   * Returns {@link Long#MAX_VALUE} for null.
   *
   * @throws IllegalArgumentException if {@code text} is malformed
   */
  static long parseNs(@Nullable CharSequence text) {
    if (text == null) {
      return Long.MAX_VALUE;
    } else if (!SYNTAX.matcher(text).matches()) {
      throw new IllegalArgumentException("grpc-timeout is malformed: " + text);
    }
    int unitIndex = text.length() - 1;
    return UNITS
        .get(UNIT_LETTERS.indexOf(text.charAt(unitIndex)))
        .toNanos(Long.parseLong(text, 0, unitIndex, 10));
  }

  /** Rounds up to milliseconds, so that the server's deadline is not the earlier one. */
  static String format(long timeoutNs) {
    return Math.clamp(Math.ceilDiv(timeoutNs, 1_000_000), 1, MAX_VALUE) + "m";
  }
}
