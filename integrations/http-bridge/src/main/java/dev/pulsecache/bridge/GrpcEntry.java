package dev.pulsecache.bridge;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.GrpcMessages.TracedRequest;
import dev.pulsecache.http.Outcomes;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.WireLimits;
import java.util.function.BooleanSupplier;

/**
 * Passes the cacheable call of a client outside the cluster to the entry point of HTTP requests,
 * which traces, looks up, admits and coalesces it.
 */
public final class GrpcEntry {
  public static final String BYPASS_STATUS = "pulse; fwd=bypass";

  /** Gets one of these calls: at once, or later on the event loop. */
  public interface Responder {
    void handleResponse(HttpMessage response, String cacheStatus);

    /** The method did not answer. {@code statusCode} is one of gRPC. */
    void handleFailure(int statusCode, String message);

    /** The call must be served without the cache. */
    void bypassCache();
  }

  private GrpcEntry() {}

  /** The timeout is the lesser of {@code clientTimeoutNs} and {@code request_timeout}. */
  public static void fetchResponse(
      ServiceNode node,
      String endpointName,
      TracedRequest request,
      long clientTimeoutNs,
      BooleanSupplier hasCancelled,
      Responder responder) {
    byte[] argument = HttpMessage.CODEC.encode(request.message());
    if (argument.length > WireLimits.MAX_PAYLOAD_BYTES) {
      responder.bypassCache();
      return;
    }
    Outcomes.fetchOutcome(
        node,
        requireNonNull(node.findEndpoint(endpointName)),
        new CallKey(endpointName, argument),
        Math.clamp(clientTimeoutNs, 1, node.getConfig().requestTimeout().toNanos()),
        request.traceContext(),
        /* criticality= */ null,
        hasCancelled,
        (outcome, cacheStatus) -> {
          if (outcome.status() == Status.OK) {
            responder.handleResponse(HttpMessage.CODEC.decode(outcome.body()), cacheStatus);
          } else {
            reportFailure(Outcomes.toException(endpointName, outcome), responder);
          }
        });
  }

  /** Tells {@code responder} what to do about a call that has failed. */
  public static void reportFailure(ServiceException failure, Responder responder) {
    Integer statusCode = GrpcMessages.findFailureCode(failure.getKind());
    if (statusCode == null) {
      responder.bypassCache();
    } else {
      responder.handleFailure(statusCode, String.valueOf(failure.getMessage()));
    }
  }
}
