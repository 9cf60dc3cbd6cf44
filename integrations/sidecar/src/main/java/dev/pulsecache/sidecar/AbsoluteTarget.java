package dev.pulsecache.sidecar;

import dev.pulsecache.http.server.ProblemException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request target in absolute form (RFC 9112, section 3.2.2).
 *
 * @param authority the host, with the port if there is one
 * @param originForm the path and query, as they were sent
 */
record AbsoluteTarget(String url, String authority, String host, String originForm) {
  private static final Pattern SCHEME = Pattern.compile("(?i)https?://");
  private static final Pattern URL =
      Pattern.compile(
          "(?is)https?://(?<authority>(?<host>[^/?@]+?)(?::\\d*)?)(?:/|(?=\\?)|$)(?<rest>.*)");

  /** Returns null if {@code target} has another form. */
  static @Nullable AbsoluteTarget parse(String target) {
    if (!SCHEME.matcher(target).lookingAt()) {
      return null;
    }
    Matcher parts = URL.matcher(target);
    if (!parts.matches()) {
      throw new ProblemException(400, "The URL must have a host and no user information");
    }
    return new AbsoluteTarget(
        target, parts.group("authority"), parts.group("host"), "/" + parts.group("rest"));
  }
}
