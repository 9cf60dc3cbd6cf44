package dev.pulsecache.sidecar;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.config.SidecarConfig;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns HTTP requests into the reads and writes of one sidecar service. Thread-safe. */
final class RequestRules {
  final SidecarConfig settings;
  private final PathPatterns cacheablePosts;
  private final ForwardingHeaders forwardingHeaders;
  private final List<String> ignoredClientHeaders;
  private final Map<PathPatterns, Criticality> criticalities = new LinkedHashMap<>();

  RequestRules(SidecarConfig settings) {
    this.settings = settings;
    this.forwardingHeaders =
        new ForwardingHeaders(settings.trustedProxies(), settings.ignoredHeaders());
    this.ignoredClientHeaders = ForwardingHeaders.excludeAddressNames(settings.ignoredHeaders());
    this.cacheablePosts = new PathPatterns(settings.cacheablePosts());
    settings
        .criticalitiesByPath()
        .forEach((path, value) -> criticalities.put(new PathPatterns(List.of(path)), value));
  }

  /** Returns the criticality of the first pattern that matches {@code target}, or null. */
  @Nullable Criticality findCriticality(String target) {
    for (Map.Entry<PathPatterns, Criticality> entry : criticalities.entrySet()) {
      if (entry.getKey().matchesTarget(target)) {
        return entry.getValue();
      }
    }
    return null;
  }

  boolean isRead(HttpExchange exchange, String target) {
    return exchange.isSafe() || isCacheablePost(exchange.getRequest().method().name(), target);
  }

  boolean isCacheablePost(String method, String target) {
    return method.equals("POST") && cacheablePosts.matchesTarget(target);
  }

  /** Returns the request as the application will see it. Modifies the exchange's headers. */
  HttpMessage createRequest(HttpExchange exchange, String method, String target) {
    return createRequest(exchange, method, target, settings.ignoredHeaders());
  }

  /** Like {@link #createRequest}, for a client outside the cluster, whose address it adds. */
  HttpMessage createClientRequest(
      HttpExchange exchange, String method, String target, boolean isListedPath) {
    HttpHeaders headers = exchange.getRequest().headers();
    Messages.removeHopHeaders(headers); // Connection could name a header that is added here.
    forwardingHeaders.rewriteHeaders(
        headers,
        exchange.getClientAddress().getAddress(),
        (isListedPath && exchange.isSafe()) || isCacheablePost(method, target),
        headers::remove,
        headers::set);
    return createRequest(exchange, method, target, ignoredClientHeaders);
  }

  private HttpMessage createRequest(
      HttpExchange exchange, String method, String target, List<String> ignoredHeaders) {
    if (isCacheablePost(method, target)) {
      Messages.removeTracingHeaders(exchange.getRequest().headers());
    }
    return Messages.createRequest(exchange, method, target, ignoredHeaders);
  }
}
