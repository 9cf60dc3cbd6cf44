package dev.pulsecache.runtime.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.protocol.Status;

/**
 * Converts a response to the value that a handler receives. Runs on the handler's thread. Decoders
 * that are {@code equals} share immutable values, so a record is the usual implementation.
 */
public interface ResponseDecoder<R> {
  /** Decodes the body of an OK response, without modifying or exposing the array. */
  R decode(byte[] body);

  default R decodeNotFound(byte[] body) {
    throw new NotFoundException(new String(body, UTF_8));
  }

  /** Returns whether a write that ended with {@code status} may have changed anything. */
  default boolean mayHaveEffect(Status status) {
    return Failures.mayHaveEffect(status);
  }

  /** Returns whether the value is only a step toward another one, which its caller counts. */
  default boolean isIntermediate() {
    return false;
  }

  /** Returns whether {@code value} is deeply immutable, so that hits can share one object. */
  default boolean isShareable(R value) {
    return false;
  }
}
