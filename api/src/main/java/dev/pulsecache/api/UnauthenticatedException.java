package dev.pulsecache.api;

/** The caller's credentials are missing, invalid or expired: HTTP 401. Never cached. */
public final class UnauthenticatedException extends ServiceException {
  /** The {@code message} is sent to callers and HTTP clients. */
  public UnauthenticatedException(String message) {
    super(Kind.UNAUTHENTICATED, message);
  }
}
