package dev.pulsecache.bridge;

import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What RFC 9111 permits a shared cache to do with one response, and until when. Immutable. */
public final class CachePolicy {
  /** RFC 9110, section 15.1, and 304, which is safe because the key includes the validators. */
  private static final Set<Integer> DEFAULT_CACHEABLE_STATUS_CODES =
      Set.of(200, 203, 204, 206, 300, 301, 304, 308, 404, 410);

  /** The standard headers, RFC 9213's targeted ones, and those of Fastly, Akamai and nginx. */
  private static final Set<String> CACHING_HEADER_NAMES =
      Set.of(
          "cache-control",
          "expires",
          "age",
          "surrogate-control",
          "edge-control",
          "x-accel-expires",
          Freshness.EXPIRY_HEADER.toLowerCase(Locale.ROOT));

  private final CacheDirectives directives;
  private final @Nullable Instant expiryTime;
  private final boolean hasPulseExpiry;
  private final @Nullable UnsavedReason unsavedReason;

  /** {@code requestTime} is when the request was sent. */
  public CachePolicy(int statusCode, HttpHeaders headers, Instant requestTime) {
    // Where the header for gateway caches (RFC 9213) disagrees, the stricter directive applies.
    List<String> values = new ArrayList<>(headers.getAll(HttpHeaderNames.CACHE_CONTROL));
    values.addAll(headers.getAll("CDN-Cache-Control"));
    directives = new CacheDirectives(values);
    expiryTime = Freshness.findExpiryTime(headers, directives, requestTime);
    hasPulseExpiry = headers.contains(Freshness.EXPIRY_HEADER);
    unsavedReason = findUnsavedReason(statusCode, headers);
  }

  /** Returns why the response must not be cached, or null. */
  public @Nullable UnsavedReason getUnsavedReason() {
    return unsavedReason;
  }

  public @Nullable Instant getExpiryTime() {
    return expiryTime;
  }

  /** Returns whether it may be stored for a request with {@code Authorization} (section 3.5). */
  public boolean permitsAuthorization() {
    return hasPulseExpiry
        || directives.containsAny("public", "s-maxage")
        || (directives.containsAny("must-revalidate") && expiryTime != null);
  }

  /** Returns whether the application has stated how long, or for whom, the response is valid. */
  public boolean isExplicitlyCacheable() {
    return expiryTime != null || directives.containsAny("public");
  }

  /** Marks the result of {@code context} as unsaved or expiring, as the response requires. */
  public void restrictCaching(IntegrationContext context) {
    if (unsavedReason != null) {
      context.markUnsaved(unsavedReason);
    } else if (expiryTime != null) {
      context.expireAt(expiryTime);
    }
  }

  /** Returns whether the header {@code name} tells some cache how long to keep a response. */
  public static boolean isCachingHeader(String name) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    return CACHING_HEADER_NAMES.contains(lowerCaseName) || lowerCaseName.endsWith("-cache-control");
  }

  /** Tells browsers and CDNs not to cache a response, since no invalidation reaches them. */
  public static void prohibitDownstreamCaching(HttpHeaders headers) {
    headers.names().stream().filter(CachePolicy::isCachingHeader).toList().forEach(headers::remove);
    headers.set("Cache-Control", "no-store");
  }

  private @Nullable UnsavedReason findUnsavedReason(int statusCode, HttpHeaders headers) {
    boolean isCacheableByDefault = DEFAULT_CACHEABLE_STATUS_CODES.contains(statusCode);
    if (headers.contains(HttpHeaderNames.SET_COOKIE)) {
      return UnsavedReason.SET_COOKIE;
    } else if (directives.containsAny("no-store", "no-cache", "private")
        || headers.containsValue(HttpHeaderNames.VARY, "*", false)) {
      return UnsavedReason.RESPONSE_DIRECTIVE;
    } else if (!isCacheableByDefault && statusCode >= 400) {
      return UnsavedReason.ERROR;
    } else if (!isCacheableByDefault
        && (!isExplicitlyCacheable() || directives.containsAny("must-understand"))) {
      return UnsavedReason.STATUS_CODE;
    } else if (expiryTime != null && !expiryTime.isAfter(Instant.now())) {
      return UnsavedReason.STALE_ON_ARRIVAL;
    }
    return null;
  }
}
