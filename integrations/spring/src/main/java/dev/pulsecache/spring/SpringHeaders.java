package dev.pulsecache.spring;

import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import jakarta.servlet.http.HttpServletResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;

/** Converts headers between Spring's types and those of {@link HttpMessage}. */
final class SpringHeaders {
  private static final Pattern TRACEPARENT = Pattern.compile("[0-9a-f-]{55}");

  private SpringHeaders() {}

  static List<Map.Entry<String, String>> listEntries(HttpHeaders headers) {
    List<Map.Entry<String, String>> entries = new ArrayList<>();
    headers.forEach((name, values) -> values.forEach(value -> entries.add(Map.entry(name, value))));
    return entries;
  }

  static HttpHeaders copyFrom(HttpMessage message) {
    var headers = new HttpHeaders();
    message.getHeaders().forEach(header -> headers.add(header.getKey(), header.getValue()));
    return headers;
  }

  /** Tells browsers and CDNs not to cache a response, since no invalidation reaches them. */
  static void prohibitDownstreamCaching(HttpServletResponse response) {
    for (String name : List.copyOf(response.getHeaderNames())) {
      if (CachePolicy.isCachingHeader(name)) {
        response.setHeader(name, null);
      }
    }
    response.setHeader(HttpHeaders.CACHE_CONTROL, "no-store");
  }

  static CachePolicy createPolicy(HttpMessage response, Instant requestTime) {
    var headers = new DefaultHttpHeaders();
    response.getHeaders().forEach(header -> headers.add(header.getKey(), header.getValue()));
    return new CachePolicy(response.getStatusCode(), headers, requestTime);
  }

  /** Removes the tracing headers, which must not be in a key, and returns their trace context. */
  static @Nullable String extractTraceContext(HttpHeaders headers) {
    return toTraceContext(headers.getFirst("traceparent"));
  }

  /** Returns null unless {@code traceparent} is a well-formed header value. */
  static @Nullable String toTraceContext(@Nullable String traceparent) {
    return traceparent != null && TRACEPARENT.matcher(traceparent).matches() ? traceparent : null;
  }
}
