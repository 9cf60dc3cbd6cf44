package dev.pulsecache.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations and byte sizes. A unit is required; letter case and spaces are ignored. */
public final class Quantities {
  private static final Pattern TERM =
      Pattern.compile("\\G\\s*+(\\d{1,19}(?:\\.\\d{1,9})?|\\.\\d{1,9})\\s*+(\\p{L}++)\\s*+");

  private Quantities() {}

  /**
   * Parses a duration such as {@code 500ms}, {@code 2 seconds}, {@code 1m30s} or {@code PT2S}.
   *
   * @throws IllegalArgumentException with a message that describes the expected form
   */
  public static Duration parseDuration(String text) {
    String terms = text.toLowerCase(Locale.ROOT).replaceFirst("^pt", "");
    return Duration.ofNanos(
        sumTerms(
            terms, Quantities::getUnitNs, "expected a duration with a unit, such as 500ms or 2s"));
  }

  /**
   * Parses a size such as {@code 256MiB}. {@code MB} is 10^6; {@code Mi} and {@code M} are 2^20.
   *
   * @throws IllegalArgumentException with a message that describes the expected form
   */
  public static long parseByteSize(String text) {
    return sumTerms(
        text.toLowerCase(Locale.ROOT),
        Quantities::getUnitBytes,
        "expected a size with a unit, such as 256MiB or 2GiB");
  }

  private static long sumTerms(String text, ToLongFunction<String> units, String errorMessage) {
    BigDecimal sum = BigDecimal.ZERO;
    int endIndex = 0;
    for (Matcher term = TERM.matcher(text); term.find(); endIndex = term.end()) {
      long unit = units.applyAsLong(term.group(2));
      if (unit == 0) {
        break;
      }
      sum = sum.add(new BigDecimal(term.group(1)).multiply(BigDecimal.valueOf(unit)));
    }
    if (endIndex == 0 || endIndex < text.length() || sum.toBigInteger().bitLength() > 62) {
      throw new IllegalArgumentException(errorMessage);
    }
    return sum.longValue();
  }

  private static long getUnitNs(String unit) {
    return switch (unit) {
      case "ns", "nanosecond", "nanoseconds" -> 1;
      case "us", "µs", "microsecond", "microseconds" -> 1_000;
      case "ms", "msec", "millis", "millisecond", "milliseconds" -> 1_000_000;
      case "s", "sec", "secs", "second", "seconds" -> 1_000_000_000;
      case "m", "min", "mins", "minute", "minutes" -> 60_000_000_000L;
      case "h", "hr", "hour", "hours" -> 3_600_000_000_000L;
      default -> 0;
    };
  }

  private static long getUnitBytes(String unit) {
    return switch (unit) {
      case "b", "byte", "bytes" -> 1;
      case "kb" -> 1_000;
      case "mb" -> 1_000_000;
      case "gb" -> 1_000_000_000;
      case "k", "ki", "kib" -> 1 << 10;
      case "m", "mi", "mib" -> 1 << 20;
      case "g", "gi", "gib" -> 1 << 30;
      default -> 0;
    };
  }
}
