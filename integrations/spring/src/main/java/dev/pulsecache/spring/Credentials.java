package dev.pulsecache.spring;

import jakarta.servlet.http.HttpServletRequest;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.springframework.http.HttpHeaders;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Separates a service's own credentials from those of a user, which can be revoked and must
 * therefore reach the callee's filters on every request.
 */
final class Credentials {
  /** The caller's statement that a request's credentials do not derive from its own client's. */
  private static final String SERVICE_HEADER = "Pulse-Service-Credentials";

  private static final Pattern ORDINARY_HEADER_NAME =
      Pattern.compile("(?i)Accept.*|Content-.*|Host|User-Agent|Cache-Control|If-.*");
  private static final Pattern JWT = Pattern.compile("(?i)Bearer +[\\w-]+\\.([\\w-]+)\\.[\\w-]*");

  private Credentials() {}

  /**
   * Marks the {@code headers} of a call that is made in {@code scope}, if they are the service's.
   */
  static void markServiceCredentials(HttpHeaders headers, TrackingScope scope) {
    headers.remove(SERVICE_HEADER);
    List<String> candidates =
        headers.containsHeader(HttpHeaders.AUTHORIZATION)
            ? headers.getOrEmpty(HttpHeaders.AUTHORIZATION)
            : headers.headerSet().stream()
                .filter(header -> !ORDINARY_HEADER_NAME.matcher(header.getKey()).matches())
                .flatMap(header -> header.getValue().stream())
                .toList();
    RecordedInputs inputs = scope.inputs;
    // A cacheable scope without inputs serves a forwarded request that has no user.
    if (scope.isCacheable
        && !candidates.isEmpty()
        && (inputs == null
            || (!inputs.hasReadUser()
                && candidates.stream()
                    .map(value -> value.substring(value.lastIndexOf(' ') + 1))
                    .noneMatch(inputs::containsText)))) {
      headers.set(SERVICE_HEADER, "?1");
    }
  }

  /** Returns whether {@code request} has no user. Expires the result with a service's token. */
  static boolean permitCachingAtCaller(HttpServletRequest request, TrackingScope scope) {
    String authorization = request.getHeader(HttpHeaders.AUTHORIZATION);
    if (request.getHeader(HttpHeaders.COOKIE) != null) {
      return false;
    } else if (request.getHeader(SERVICE_HEADER) == null) {
      return authorization == null && request.getUserPrincipal() == null;
    }
    Matcher token = JWT.matcher(authorization == null ? "" : authorization);
    try {
      if (token.matches()) {
        JsonNode claims =
            JsonMapper.shared().readTree(Base64.getUrlDecoder().decode(token.group(1)));
        if (claims.has("exp")) {
          scope.expireAt(Instant.EPOCH.plusMillis(claims.get("exp").asLong() * 1000));
        }
      }
      return true;
    } catch (IllegalArgumentException | JacksonException _) {
      return false; // Its expiry is unknown.
    }
  }
}
