package dev.pulsecache.bridge;

import static java.time.temporal.ChronoField.YEAR;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes when a response becomes stale in a shared cache (RFC 9111, section 4.2). */
final class Freshness {
  static final String EXPIRY_HEADER = "Pulse-Expires";

  /** No two-digit year is more than 50 years in the future. */
  private static final int MIN_TWO_DIGIT_YEAR = 1976;

  /**
   * The three formats of RFC 9110, section 5.6.7. Netty's parser follows the cookie grammar, which
   * accepts dates that a cache must treat as expired.
   */
  private static final DateTimeFormatter HTTP_DATE =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern(
              "[EEE, dd MMM uuuu HH:mm:ss 'GMT'][EEE MMM ppd HH:mm:ss uuuu][EEEE, dd-MMM-")
          .appendValueReduced(YEAR, 2, 2, MIN_TWO_DIGIT_YEAR)
          .appendPattern(" HH:mm:ss 'GMT']")
          .toFormatter(Locale.US)
          .withZone(ZoneOffset.UTC);

  private Freshness() {}

  /**
   * Returns the expiry time that the headers declare, or null. A malformed one has already passed.
   *
   * @param requestTime when the request was sent
   */
  static @Nullable Instant findExpiryTime(
      HttpHeaders headers, CacheDirectives directives, Instant requestTime) {
    return Stream.concat(
            Stream.ofNullable(findStandardExpiryTime(headers, directives, requestTime)),
            headers.getAll(EXPIRY_HEADER).stream()
                .map(text -> parseTime(text, DateTimeFormatter.ISO_INSTANT, Instant.EPOCH)))
        .min(Instant::compareTo)
        .orElse(null);
  }

  private static @Nullable Instant findStandardExpiryTime(
      HttpHeaders headers, CacheDirectives directives, Instant requestTime) {
    Duration lifetime =
        directives.findDuration(directives.containsAny("s-maxage") ? "s-maxage" : "max-age");
    List<String> expiresValues = headers.getAll(HttpHeaderNames.EXPIRES);
    if (lifetime == null && expiresValues.isEmpty()) {
      return null;
    }
    Instant date = parseTime(headers.get(HttpHeaderNames.DATE), HTTP_DATE, Instant.now());
    if (lifetime == null) {
      lifetime =
          expiresValues.size() > 1
              ? Duration.ZERO
              : Duration.between(date, parseTime(expiresValues.getFirst(), HTTP_DATE, date));
    }
    Duration age =
        CacheDirectives.parseDeltaSeconds(headers.get(HttpHeaderNames.AGE, "").split(",", 2)[0]);
    // The earlier time gives the greater of apparent_age and corrected_age_value.
    Instant generationTime = requestTime.minus(Objects.requireNonNullElse(age, Duration.ZERO));
    return (date.isBefore(generationTime) ? date : generationTime).plus(lifetime);
  }

  private static Instant parseTime(
      @Nullable String text, DateTimeFormatter format, Instant defaultTime) {
    try {
      return text == null ? defaultTime : format.parse(text, Instant::from);
    } catch (DateTimeParseException _) {
      return defaultTime;
    }
  }
}
