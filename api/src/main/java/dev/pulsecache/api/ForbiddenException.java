package dev.pulsecache.api;

/** The caller is known, but may not make this request: HTTP 403. Never cached. */
public final class ForbiddenException extends ServiceException {
  /** The {@code message} is sent to callers and HTTP clients. */
  public ForbiddenException(String message) {
    super(Kind.FORBIDDEN, message);
  }
}
