package dev.pulsecache.spring;

import dev.pulsecache.sidecar.api.HttpMessage;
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

  /** Returns null unless {@code traceparent} is a well-formed header value. */
  static @Nullable String toTraceContext(@Nullable String traceparent) {
    return traceparent != null && TRACEPARENT.matcher(traceparent).matches() ? traceparent : null;
  }
}
