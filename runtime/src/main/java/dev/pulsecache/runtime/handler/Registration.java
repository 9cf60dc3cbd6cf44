package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Handler;
import java.util.List;
import java.util.Map;

/** An endpoint and its handler. The context refuses writes if the endpoint is a read. */
public record Registration<Q, R>(
    Endpoint<Q, R> endpoint, Handler<? super HandlerContext, Q, R> handler) {
  byte[] encodeParameters(Map<String, List<String>> parameters) {
    Codec<Q> codec = endpoint.getRequestCodec();
    return codec.encode(codec.decodeParameters(parameters));
  }

  byte[] canonicalizeRequest(byte[] request) {
    Codec<Q> codec = endpoint.getRequestCodec();
    return codec.encode(codec.decode(request));
  }
}
