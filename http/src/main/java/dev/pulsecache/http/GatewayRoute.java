package dev.pulsecache.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.ResponseHead;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Converts one endpoint's requests and outcomes from and to HTTP. Confined to the event loop. */
final class GatewayRoute {
  private final HostedEndpoint endpoint;
  private final Map<String, ResponseHead> headsByCacheStatus = new HashMap<>();

  GatewayRoute(HostedEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  HostedEndpoint getEndpoint() {
    return endpoint;
  }

  /** Returns the call that the request describes, or throws {@link ProblemException}. */
  CallKey createKey(HttpExchange exchange, Map<String, List<String>> parameters) {
    checkMethod(exchange);
    byte[] body = exchange.getRequestBody();
    if (body.length > 0 && (exchange.isSafe() || !parameters.isEmpty())) {
      throw new ProblemException(400, "Only a POST without query parameters may have a body");
    }
    try {
      return body.length > 0 ? endpoint.createKey(body) : endpoint.createKey(parameters);
    } catch (IllegalArgumentException e) {
      throw new ProblemException(
          400, "Invalid request for " + endpoint.getName() + ": " + e.getMessage());
    }
  }

  void sendHit(HttpExchange exchange, Outcome hit) {
    sendOutcome(exchange, hit, "pulse; hit");
  }

  /** Sends the outcome of a write, or of a read that missed. */
  void sendForwarded(HttpExchange exchange, Outcome outcome) {
    String cacheStatus =
        switch (outcome) {
          case CachedResponse _ -> "pulse; fwd=miss; stored";
          case Outcome.Unsaved _ when endpoint.isWrite() -> "pulse; fwd=method";
          case Outcome.Unsaved unsaved ->
              "pulse; fwd=miss; detail=" + unsaved.reason().name().toLowerCase(Locale.ROOT);
        };
    sendOutcome(exchange, outcome, cacheStatus);
  }

  private void checkMethod(HttpExchange exchange) {
    String method = exchange.isSafe() ? "GET" : exchange.getRequest().method().name();
    String expectedMethod = endpoint.isWrite() ? "POST" : "GET";
    if (!method.equals(expectedMethod)) {
      throw new ProblemException(405, endpoint.getName() + " requires " + expectedMethod)
          .withHeader("Allow", endpoint.isWrite() ? "POST" : "GET, HEAD");
    }
    if (endpoint.isWrite() && exchange.isCrossOrigin()) {
      throw new ProblemException(403, "Cross-origin browser requests must not write");
    }
  }

  private void sendOutcome(HttpExchange exchange, Outcome outcome, String cacheStatus) {
    if (outcome.status() == Status.OK) {
      exchange.sendResponse(
          headsByCacheStatus.computeIfAbsent(cacheStatus, this::createHead), outcome.body());
    } else {
      exchange.sendProblem(
          new ProblemException(getStatusCode(outcome.status()), new String(outcome.body(), UTF_8))
              .withHeader(HttpGateway.CACHE_STATUS, cacheStatus));
    }
  }

  private ResponseHead createHead(String cacheStatus) {
    return ResponseHead.of(200, endpoint.getEndpoint().getResponseCodec().getContentType())
        .withHeader(HttpGateway.CACHE_STATUS, cacheStatus);
  }

  static int getStatusCode(Status status) {
    return switch (status) {
      case OK -> 200;
      case INVALID_REQUEST -> 400;
      case NOT_FOUND, UNKNOWN_ENDPOINT -> 404;
      case REJECTED -> 409;
      case FAILED -> 500;
      case OVERLOADED, UNAVAILABLE, NOT_LEADER -> 503;
      case OUTCOME_UNKNOWN -> 504;
    };
  }
}
