package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.WriteEndpoint;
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
public record Registration<Q, R>(
    Endpoint<Q, R> endpoint, Handler<? super HandlerContext, Q, R> handler, boolean isRerunnable) {
  /** Creates the registration of an integration's handler, which is never re-run. */
  public Registration(Endpoint<Q, R> endpoint, Handler<? super HandlerContext, Q, R> handler) {
    this(endpoint, handler, false);
  }

  /** Encodes the request of a Java caller. */
  public static <Q> byte[] encodeRequest(Endpoint<Q, ?> endpoint, Q request) {
    Codec<Q> codec = endpoint.getRequestCodec();
    return endpoint instanceof WriteEndpoint
        ? JsonCodec.encodePatch(codec, request)
        : JsonCodec.encodeRequest(codec, request);
  }

  byte[] encodeParameters(Map<String, List<String>> parameters) {
    Codec<Q> codec = endpoint.getRequestCodec();
    JsonCodec.Encoding encoding = JsonCodec.encodeValue(codec, codec.decodeParameters(parameters));
    return encoding.isExact()
        ? ProxiedRequest.requireUnreserved(encoding.bytes())
        : ProxiedRequest.encodeParameters(parameters, encoding.bytes());
  }

  /** A request whose encoding may omit some of the input reaches the handler as it was sent. */
  byte[] canonicalizeRequest(byte[] request) {
    Codec<Q> codec = endpoint.getRequestCodec();
    Q value = codec.decodeRequestBody(request);
    try {
      JsonCodec.Encoding encoding = JsonCodec.encodeValue(codec, value);
      if (encoding.isExact()) {
        return ProxiedRequest.requireUnreserved(encoding.bytes());
      }
    } catch (RoundTripException e) {
      // The body is valid, and the handler does not need its encoding.
    }
    return ProxiedRequest.CODEC.encode(ProxiedRequest.ofBody(request));
  }
}
