package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.UnauthenticatedException;

/**
 * Maps the value of an HTTP header to an identity. It is an ordinary read endpoint of each service,
 * so its result is cached, is invalidated with the rows that it read, and expires.
 */
public record Authenticator(String headerName, Handler<ReadContext, String, Identity> handler) {
  /** Returns the name of the endpoint, which no gateway serves. */
  public static String getEndpointName(String service) {
    return service + "._authenticate";
  }

  public EndpointBinding<String, Identity> createBinding(String service) {
    var endpoint =
        ReadEndpoint.of(
            getEndpointName(service), Codec.json(String.class), IdentifiedRequest.IDENTITY_CODEC);
    return new EndpointBinding<>(
        endpoint, CheckedHandler.copyChecks(handler, this::authenticate), true);
  }

  private Identity authenticate(ReadContext context, String credentials) throws Exception {
    try {
      return handler.handle(context, credentials);
    } catch (NotFoundException e) {
      throw new UnauthenticatedException("the credentials are not valid");
    }
  }
}
