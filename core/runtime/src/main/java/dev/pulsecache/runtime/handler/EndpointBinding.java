package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.api.internal.RoundTripException;
import dev.pulsecache.runtime.integration.ProxiedRequest;
import java.util.List;
import java.util.Map;

/**
 * An endpoint and its handler. The context refuses writes if the endpoint is a read.
 *
 * @param isRerunnable whether the handler runs in this process and gets every value from its
 *     context, so that early cutoff may run it against a value that is not committed yet
 */
public record EndpointBinding<Q, R>(
    Endpoint<Q, R> endpoint, Handler<? super HandlerContext, Q, R> handler, boolean isRerunnable) {
  /** Creates the binding of an integration's handler, which is never re-run. */
  public EndpointBinding(Endpoint<Q, R> endpoint, Handler<? super HandlerContext, Q, R> handler) {
    this(endpoint, handler, false);
  }

  /** Encodes the request of a Java caller. */
  public static <Q> byte[] encodeRequest(Endpoint<Q, ?> endpoint, Q request) {
    return JsonCodec.encodeArgument(endpoint.getRequestCodec(), request);
  }

  /** A query whose encoding would not read back reaches the handler as it was sent. */
  byte[] encodeParameters(Map<String, List<String>> parameters) {
    Q request = endpoint.getRequestCodec().decodeParameters(parameters);
    try {
      return ProxiedRequest.requireUnreserved(encodeRequest(endpoint, request));
    } catch (RoundTripException e) {
      return ProxiedRequest.encodeParameters(parameters, e.getJson());
    }
  }

  /** A body whose encoding would not read back reaches the handler as it was sent. */
  byte[] canonicalizeRequest(byte[] body) {
    Q request = endpoint.getRequestCodec().decodeRequestBody(body);
    try {
      return ProxiedRequest.requireUnreserved(encodeRequest(endpoint, request));
    } catch (RoundTripException e) {
      return ProxiedRequest.CODEC.encode(ProxiedRequest.ofBody(body));
    }
  }
}
