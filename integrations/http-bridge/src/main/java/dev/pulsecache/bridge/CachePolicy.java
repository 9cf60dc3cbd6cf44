package dev.pulsecache.bridge;

import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.handler.HandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides which of the application's responses to GET requests are cached, and until when. */
public final class CachePolicy {
  /** An application may normalize such a path to one that is not cacheable. */
  private static final Pattern AMBIGUOUS_PATH = Pattern.compile("(?i)/\\.|/%2e|%2f|%5c|\\\\");

  private static final Pattern PROHIBITION = Pattern.compile("(?i)no-store|no-cache|private");
  private static final Pattern MAX_AGE = Pattern.compile("(?i)(?:max-age|s-maxage)=\"?(\\d{1,10})");

  private final Pattern cacheablePaths;

  public CachePolicy(List<String> pathPatterns) {
    cacheablePaths =
        Pattern.compile(
            pathPatterns.stream()
                .map(CachePolicy::convertToRegex)
                .collect(Collectors.joining("|")));
  }

  boolean isCacheableTarget(String target) {
    int queryIndex = target.indexOf('?');
    String path = queryIndex < 0 ? target : target.substring(0, queryIndex);
    return cacheablePaths.matcher(path).matches()
        && path.indexOf('#') < 0
        && !AMBIGUOUS_PATH.matcher(path).find();
  }

  /** Marks the result of {@code context} as unsaved or expiring, as its response requires. */
  static void restrictCaching(HandlerContext context, int statusCode, HttpHeaders headers) {
    UnsavedReason reason = findUnsavedReason(statusCode, headers);
    if (reason != null) {
      context.getScope().markUnsaved(reason);
    }
    findExpiryTimes(headers).forEach(context::expireAt);
  }

  /** Returns why a response on a cacheable route must not be cached, or null. */
  static @Nullable UnsavedReason findUnsavedReason(int statusCode, HttpHeaders headers) {
    if (headers.contains(HttpHeaderNames.SET_COOKIE)
        || headers.containsValue(HttpHeaderNames.VARY, "*", false)
        || PROHIBITION.matcher(getCacheControl(headers)).find()) {
      return UnsavedReason.NONDETERMINISTIC;
    }
    return statusCode < 400 || statusCode == 404 || statusCode == 410 ? null : UnsavedReason.ERROR;
  }

  /** Returns the expiry times that the headers declare. A malformed one has already passed. */
  static List<Instant> findExpiryTimes(HttpHeaders headers) {
    List<Instant> times = new ArrayList<>();
    MAX_AGE
        .matcher(getCacheControl(headers))
        .results()
        .forEach(age -> times.add(Instant.now().plusSeconds(Long.parseLong(age.group(1)))));
    for (String value : headers.getAll("Pulse-Expires")) {
      try {
        times.add(Instant.parse(value));
      } catch (DateTimeParseException _) {
        times.add(Instant.EPOCH);
      }
    }
    return times;
  }

  private static String getCacheControl(HttpHeaders headers) {
    return String.join(",", headers.getAll(HttpHeaderNames.CACHE_CONTROL));
  }

  private static String convertToRegex(String pathPattern) {
    var regex = new StringBuilder();
    for (String part : pathPattern.splitWithDelimiters("\\*\\*?", -1)) {
      regex.append(
          switch (part) {
            case "**" -> ".*";
            case "*" -> "[^/]+";
            default -> Pattern.quote(part);
          });
    }
    return regex.toString();
  }
}
