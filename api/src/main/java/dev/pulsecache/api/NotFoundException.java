package dev.pulsecache.api;

/** The requested entity does not exist. This outcome is cached and invalidated like a response. */
public final class NotFoundException extends ServiceException {
  /** The {@code message} is sent to callers and HTTP clients. */
  public NotFoundException(String message) {
    super(Kind.NOT_FOUND, message);
  }
}
