package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Identity;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The argument of a call to an endpoint that requires an identity: the identity's JSON, a line feed
 * and the request. JSON escapes every line feed, so no identity and request share their bytes with
 * another pair.
 */
@SuppressWarnings("ArrayRecordComponent") // Both parts stay encoded.
public record IdentifiedRequest(byte[] identity, byte[] request) {
  public static final Codec<Identity> IDENTITY_CODEC = Codec.json(Identity.class);

  private static final byte SEPARATOR = '\n';

  public IdentifiedRequest(Identity identity, byte[] request) {
    this(IDENTITY_CODEC.encode(identity), request);
  }

  static IdentifiedRequest decode(byte[] argument) {
    for (int index = 0; index < argument.length; index++) {
      if (argument[index] == SEPARATOR) {
        return new IdentifiedRequest(
            Arrays.copyOf(argument, index),
            Arrays.copyOfRange(argument, index + 1, argument.length));
      }
    }
    throw new IllegalArgumentException("the caller's endpoint must be declared withIdentity()");
  }

  public byte[] encode() {
    return ByteBuffer.allocate(identity.length + 1 + request.length)
        .put(identity)
        .put(SEPARATOR)
        .put(request)
        .array();
  }
}
