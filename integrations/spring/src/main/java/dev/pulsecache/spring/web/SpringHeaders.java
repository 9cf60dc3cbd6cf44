package dev.pulsecache.spring.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.sidecar.api.HttpMessage;
import jakarta.servlet.http.HttpServletResponse;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseEntity;

/** Converts headers between Spring's types and those of {@link HttpMessage}. */
public final class SpringHeaders {
  private SpringHeaders() {}

  public static List<Map.Entry<String, String>> listEntries(HttpHeaders headers) {
    List<Map.Entry<String, String>> entries = new ArrayList<>();
    headers.forEach((name, values) -> values.forEach(value -> entries.add(Map.entry(name, value))));
    return entries;
  }

  public static HttpHeaders copyFrom(HttpMessage message) {
    var headers = new HttpHeaders();
    message.getHeaders().forEach(header -> headers.add(header.getKey(), header.getValue()));
    return headers;
  }

  public static HttpHeaders copyCachingHeaders(HttpServletResponse response) {
    var headers = new HttpHeaders();
    for (String name : response.getHeaderNames()) {
      if (CachePolicy.isCachingHeader(name)) {
        headers.put(name, List.copyOf(response.getHeaders(name)));
      }
    }
    return headers;
  }

  /** Returns what {@code headers} permit, whatever the status code. */
  public static CachePolicy createPolicy(HttpHeaders headers, Instant requestTime) {
    return ApplicationBridge.createPolicy(
        HttpServletResponse.SC_OK, listEntries(headers), requestTime);
  }

  /**
   * Replaces the caching headers, if there are any, by {@code no-store}, since no invalidation
   * reaches a browser or a CDN.
   */
  public static void prohibitDownstreamCaching(HttpServletResponse response) {
    List<String> names =
        response.getHeaderNames().stream().filter(CachePolicy::isCachingHeader).toList();
    if (!names.isEmpty()) {
      names.forEach(name -> response.setHeader(name, null));
      response.setHeader(HttpHeaders.CACHE_CONTROL, "no-store");
    }
  }

  /** Like {@link #prohibitDownstreamCaching}, for a copy of {@code entity}. */
  public static ResponseEntity<?> removeCachingHeaders(ResponseEntity<?> entity) {
    HttpHeaders headers = HttpHeaders.copyOf(entity.getHeaders());
    List<String> names =
        headers.headerNames().stream().filter(CachePolicy::isCachingHeader).toList();
    if (!names.isEmpty()) {
      names.forEach(headers::remove);
      headers.setCacheControl("no-store");
    }
    return ResponseEntity.status(entity.getStatusCode()).headers(headers).body(entity.getBody());
  }

  /** Returns null if a message cannot hold {@code headers} exactly. */
  public static @Nullable HttpMessage createResponse(
      int statusCode, List<Map.Entry<String, String>> headers, ByteBuffer... bodyParts) {
    try {
      return headers.stream()
              .allMatch(header -> ISO_8859_1.newEncoder().canEncode(header.getValue()))
          ? HttpMessage.createResponse(statusCode, headers, bodyParts)
          : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
