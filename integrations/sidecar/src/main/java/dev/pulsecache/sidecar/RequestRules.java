package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.Messages;
import dev.pulsecache.config.SidecarConfig;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.sidecar.api.HttpMessage;

/** Turns HTTP requests into the reads and writes of one sidecar service. Immutable. */
final class RequestRules {
  final SidecarConfig settings;
  private final PathPatterns cacheablePosts;

  RequestRules(SidecarConfig settings) {
    this.settings = settings;
    this.cacheablePosts = new PathPatterns(settings.cacheablePosts());
  }

  boolean isRead(HttpExchange exchange, String target) {
    return exchange.isSafe() || isCacheablePost(exchange.getRequest().method().name(), target);
  }

  boolean isCacheablePost(String method, String target) {
    return method.equals("POST") && cacheablePosts.matchesTarget(target);
  }

  /** Returns the request as the application will see it. Modifies the exchange's headers. */
  HttpMessage createRequest(HttpExchange exchange, String method, String target) {
    if (isCacheablePost(method, target)) {
      Messages.removeTracingHeaders(exchange.getRequest().headers());
    }
    return Messages.createRequest(exchange, method, target, settings.ignoredHeaders());
  }
}
