package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.Messages;
import dev.pulsecache.http.Outcomes;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.sidecar.api.HttpMessage;
import java.util.List;

/** Turns the requests of an entry service's clients into calls. Confined to the event loop. */
record InboundProxy(
    ServiceNode node,
    HostedEndpoint readEndpoint,
    HostedEndpoint writeEndpoint,
    List<String> ignoredHeaders) {
  void handleExchange(HttpExchange exchange) {
    String traceContext = Messages.encodeTraceContext(exchange);
    HttpMessage request =
        Messages.createRequest(exchange, exchange.getRequest().uri(), ignoredHeaders);
    HostedEndpoint endpoint = exchange.isSafe() ? readEndpoint : writeEndpoint;
    var key = new CallKey(endpoint.getName(), HttpMessage.CODEC.encode(request));
    Outcomes.fetchOutcome(
        node,
        endpoint,
        key,
        traceContext,
        (outcome, cacheStatus) -> sendOutcome(exchange, outcome, cacheStatus));
  }

  private static void sendOutcome(HttpExchange exchange, Outcome outcome, String cacheStatus) {
    if (outcome.status() == Status.OK) {
      Messages.sendResponse(
          exchange,
          HttpMessage.CODEC.decode(outcome.body()),
          Outcomes.CACHE_STATUS + ": " + cacheStatus + "\r\n");
    } else {
      exchange.sendProblem(Outcomes.toProblem(outcome, cacheStatus));
    }
  }
}
