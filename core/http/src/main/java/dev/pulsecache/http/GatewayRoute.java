package dev.pulsecache.http;

import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.ResponseHead;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Converts one endpoint's requests and outcomes from and to HTTP. Thread-safe. */
final class GatewayRoute {
  final RequestDecoder decoder;

  private final HostedEndpoint endpoint;
  private final Map<String, ResponseHead> headsByCacheStatus = new ConcurrentHashMap<>();

  /** A refusal must cost less than the request that it avoids. */
  private final Map<String, ProblemException> shedProblemsByCacheStatus = new ConcurrentHashMap<>();

  GatewayRoute(HostedEndpoint endpoint) {
    this.endpoint = endpoint;
    this.decoder = new RequestDecoder(endpoint.getName());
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
      if (body.length > RequestDecoder.MAX_INLINE_BODY_BYTES
          && endpoint.getEndpoint().getRequestCodec().getContentType().equals("application/json")) {
        return DecodingLimit.decodeWithinLimit(body, () -> endpoint.createKey(body));
      }
      return body.length > 0 ? endpoint.createKey(body) : endpoint.createKey(parameters);
    } catch (IllegalArgumentException e) {
      throw new ProblemException(
          400, "Invalid request for " + endpoint.getName() + ": " + e.getMessage());
    }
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

  void sendOutcome(HttpExchange exchange, Outcome outcome, String cacheStatus) {
    if (outcome.status() == Status.OK) {
      exchange.sendResponse(
          headsByCacheStatus.computeIfAbsent(cacheStatus, this::createHead), outcome.body());
    } else if (outcome.equals(Failures.SHED)) {
      exchange.sendProblem(
          shedProblemsByCacheStatus.computeIfAbsent(
              cacheStatus, status -> Outcomes.toProblem(outcome, status)));
    } else {
      exchange.sendProblem(Outcomes.toProblem(outcome, cacheStatus));
    }
  }

  private ResponseHead createHead(String cacheStatus) {
    return ResponseHead.of(200, endpoint.getEndpoint().getResponseCodec().getContentType())
        .withHeader(Outcomes.CACHE_STATUS, cacheStatus);
  }
}
