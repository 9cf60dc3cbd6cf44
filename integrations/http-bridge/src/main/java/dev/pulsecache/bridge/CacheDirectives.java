package dev.pulsecache.bridge;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The directives of a message's {@code Cache-Control} headers (RFC 9111, section 5.2). */
public final class CacheDirectives {
  private static final Pattern DIRECTIVE =
      Pattern.compile("([^\\s,;=]++)(?:=(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^,]*+)))?");
  private static final Pattern DELTA_SECONDS = Pattern.compile("(?=[0-9])0*+([0-9]{0,11})[0-9]*+");
  private static final long MAX_DELTA_SECONDS = 1L << 31;

  /** A repeated directive has its least argument, and one that is no number has 0. */
  private final Map<String, Duration> durationsByName = new HashMap<>();

  public CacheDirectives(List<String> headerValues) {
    for (String value : headerValues) {
      for (Matcher directive = DIRECTIVE.matcher(value); directive.find(); ) {
        String argument = directive.group(directive.group(2) != null ? 2 : 3);
        Duration duration = argument == null ? null : parseDeltaSeconds(argument);
        durationsByName.merge(
            directive.group(1).toLowerCase(Locale.ROOT),
            duration == null ? Duration.ZERO : duration,
            (first, second) -> first.compareTo(second) < 0 ? first : second);
      }
    }
  }

  /** Returns whether any of the lower-case {@code names} is present. */
  public boolean containsAny(String... names) {
    for (String name : names) {
      if (durationsByName.containsKey(name)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the argument of the directive {@code name}, or null if the directive is absent. */
  public @Nullable Duration findDuration(String name) {
    return durationsByName.get(name);
  }

  /** Returns null unless {@code text} is a non-negative integer (RFC 9111, section 1.2.2). */
  static @Nullable Duration parseDeltaSeconds(String text) {
    Matcher number = DELTA_SECONDS.matcher(text.strip());
    return number.matches()
        ? Duration.ofSeconds(Math.min(Long.parseLong("0" + number.group(1)), MAX_DELTA_SECONDS))
        : null;
  }
}
