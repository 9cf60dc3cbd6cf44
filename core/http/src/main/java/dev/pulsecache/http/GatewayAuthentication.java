package dev.pulsecache.http;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Codec;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.Authenticator;
import dev.pulsecache.runtime.handler.ClientOptions;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.runtime.handler.IdentifiedRequest;
import dev.pulsecache.transport.IoLoop;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers a request in two calls: to the authenticator with the credentials, and then to the
 * endpoint with the identity. Every request makes the first, so a cached result is never served to
 * credentials that have been revoked or have expired. Thread-safe.
 */
record GatewayAuthentication(
    IoLoop loop, ServiceNode node, String headerName, HostedEndpoint authenticator) {
  private static final Codec<String> CREDENTIALS_CODEC = Codec.json(String.class);
  private static final String CACHE_STATUS = "pulse; detail=authentication";

  /** Returns null if no endpoint of {@code node} requires an identity. */
  static @Nullable GatewayAuthentication create(
      IoLoop loop, ServiceNode node, @Nullable Authenticator authenticator) {
    for (HostedEndpoint endpoint : node.getEndpoints()) {
      if (endpoint.getEndpoint().requiresIdentity()) {
        if (authenticator == null) {
          throw new InvalidInputException(
              "endpoint %s requires an identity, but the application does not call Registry.setAuthenticator"
                  .formatted(endpoint.getName()));
        }
        String name = Authenticator.getEndpointName(endpoint.getEndpoint().getService());
        return new GatewayAuthentication(
            loop, node, authenticator.headerName(), requireNonNull(node.findEndpoint(name)));
      }
    }
    return null;
  }

  /** Like {@link Outcomes#fetchOutcome}, for a {@code request} that lacks its identity. */
  void fetchOutcome(
      HttpExchange exchange,
      HostedEndpoint endpoint,
      CallKey request,
      ClientOptions options,
      BiConsumer<Outcome, String> responder) {
    List<String> values = exchange.getRequest().headers().getAll(headerName);
    if (values.size() > 1) {
      throw new ProblemException(400, "The header " + headerName + " is repeated");
    }
    if (values.isEmpty()) {
      responder.accept(
          Failures.create(Status.UNAUTHENTICATED, "The header " + headerName + " is missing"),
          CACHE_STATUS);
      return;
    }
    String traceContext = exchange.getTraceparent();
    long timeoutNs = node.getConfig().requestTimeout().toNanos();
    long deadlineNs = System.nanoTime() + timeoutNs;
    Consumer<Outcome> continuation =
        identity -> {
          if (identity.status() == Status.OK) {
            byte[] argument =
                new IdentifiedRequest(identity.body(), request.getArgument()).encode();
            Outcomes.fetchOutcome(
                node,
                endpoint,
                new CallKey(endpoint.getName(), argument),
                Math.max(0, deadlineNs - System.nanoTime()),
                traceContext,
                options,
                responder);
          } else if (identity.status() == Status.OUTCOME_UNKNOWN) {
            // The request itself has not run.
            responder.accept(
                Failures.create(Status.UNAVAILABLE, "The authentication timed out"), CACHE_STATUS);
          } else {
            responder.accept(identity, CACHE_STATUS);
          }
        };
    var key = new CallKey(authenticator.getName(), CREDENTIALS_CODEC.encode(values.getFirst()));
    Outcome hit = node.findHit(authenticator, key);
    if (hit != null) {
      continuation.accept(hit);
    } else {
      // The responder may run inside the cache manager, which is not reentrant.
      node.invoke(
          authenticator,
          key,
          timeoutNs,
          traceContext,
          // It has the criticality of the request, and a write needs it even without a client.
          endpoint.isWrite() ? new ClientOptions(options.criticality(), () -> false) : options,
          identity -> loop.execute(() -> continuation.accept(identity)));
    }
  }
}
