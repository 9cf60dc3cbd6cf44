package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.http.Outcomes;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.ApplicationDownException;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import org.jspecify.annotations.Nullable;

/** Turns the requests of an entry service's clients into calls. Confined to the event loop. */
record InboundProxy(
    ServiceNode node, HttpService service, RouteHandlers handlers, RequestRules rules) {
  private static final String FAILOVER_STATUS = "pulse; fwd=bypass; detail=failover";

  void handleExchange(HttpExchange exchange) {
    String traceContext = Messages.encodeTraceContext(exchange.getRequest().headers());
    String target = resolveTarget(exchange);
    String method = exchange.getRequest().method().name();
    if (!exchange.isSafe() && !method.equals("OPTIONS") && !isOriginAllowed(exchange)) {
      throw new ProblemException(
          403,
          "Cross-origin browser requests must not write, unless sidecar.allowed_origins lists their origin");
    }
    boolean isListedPath = handlers.isCacheableTarget(target);
    if (method.equals("HEAD") && isListedPath) {
      method = "GET"; // Shares the cached response; the server omits its body.
    }
    HttpMessage request = rules.createClientRequest(exchange, method, target, isListedPath);
    Endpoint<?, ?> endpoint =
        rules.isRead(exchange, target) ? service.readEndpoint() : service.writeEndpoint();
    var key = new CallKey(endpoint.getName(), HttpMessage.CODEC.encode(request));
    Outcomes.fetchOutcome(
        node,
        requireNonNull(node.findEndpoint(endpoint.getName())),
        key,
        node.getConfig().requestTimeout().toNanos(),
        traceContext,
        rules.findCriticality(target),
        () -> false,
        (outcome, cacheStatus) -> {
          if (outcome.status() == Status.OK) {
            sendResponse(exchange, HttpMessage.CODEC.decode(outcome.body()), cacheStatus);
          } else if (ApplicationDownException.matchesResponse(outcome.status(), outcome.body())) {
            callOtherInstance(exchange, request, traceContext);
          } else {
            sendFailure(exchange, outcome, cacheStatus);
          }
        });
  }

  private boolean isOriginAllowed(HttpExchange exchange) {
    return !exchange.isCrossOrigin()
        || rules.settings.allowedOrigins().contains("*")
        || rules
            .settings
            .allowedOrigins()
            .contains(exchange.getRequest().headers().get("Origin", ""));
  }

  /** Returns the origin form. The authority of an absolute form replaces {@code Host}. */
  private static String resolveTarget(HttpExchange exchange) {
    String target = exchange.getRequest().uri();
    AbsoluteTarget url = target.startsWith("/") ? null : AbsoluteTarget.parse(target);
    if (url == null) {
      // An HTTP/1.0 client may omit it, but the application gets an HTTP/1.1 request.
      if (!exchange.getRequest().headers().contains("Host")) {
        exchange.getRequest().headers().set("Host", "localhost");
      }
      return target;
    }
    exchange.getRequest().headers().set("Host", url.authority());
    return url.originForm();
  }

  /** Serves the clients that a load balancer sends here before it notices {@code /readyz}. */
  private void callOtherInstance(
      HttpExchange exchange, HttpMessage request, @Nullable String traceContext) {
    boolean isRead = rules.isRead(exchange, request.getTarget());
    IntegrationContext context =
        isRead ? node.createClientContext(traceContext) : node.createDetachedContext();
    CallFuture<HttpMessage> call =
        isRead
            ? context.callAsync(service.readEndpoint(), request)
            : context.callAsync(service.writeEndpoint(), request);
    context.whenDone(
        call,
        () -> {
          try {
            sendResponse(exchange, call.join(), FAILOVER_STATUS);
          } catch (ServiceException e) {
            sendFailure(exchange, Outcomes.fromException(e), FAILOVER_STATUS);
          }
        });
  }

  private static void sendResponse(
      HttpExchange exchange, HttpMessage response, String cacheStatus) {
    Messages.sendResponse(exchange, response, Outcomes.CACHE_STATUS + ": " + cacheStatus + "\r\n");
  }

  private static void sendFailure(HttpExchange exchange, Outcome failure, String cacheStatus) {
    exchange.sendProblem(
        failure.status() == Status.FAILED
            ? new ProblemException(502, new String(failure.body(), UTF_8))
                .withHeader(Outcomes.CACHE_STATUS, cacheStatus)
            : Outcomes.toProblem(failure, cacheStatus));
  }
}
