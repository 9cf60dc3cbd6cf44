package dev.pulsecache.api;

/** The request is well formed, but its values are not acceptable: HTTP 422. Never cached. */
public final class InvalidRequestException extends ServiceException {
  /** The {@code message} is sent to callers and HTTP clients. */
  public InvalidRequestException(String message) {
    super(Kind.INVALID, message);
  }
}
