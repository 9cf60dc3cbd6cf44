package dev.pulsecache.runtime.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.Status;

/**
 * The application behind a handler did not get a request, so another instance may take it, even a
 * write.
 */
public final class ApplicationDownException extends ServiceException {
  private static final String MESSAGE = "the application is down";

  public ApplicationDownException() {
    super(Kind.UNAVAILABLE, MESSAGE);
  }

  /** Returns whether a response is that of a handler that threw this exception itself. */
  public static boolean matchesResponse(Status status, byte[] body) {
    return status == Status.UNAVAILABLE && MESSAGE.equals(new String(body, UTF_8));
  }
}
