package dev.pulsecache.api;

/**
 * A business rule refuses the request, for example for insufficient stock. Never cached. A write
 * handler that throws it is responsible for undoing the writes that it has already made.
 */
public final class RejectedException extends ServiceException {
  /** The {@code message} is sent to callers and HTTP clients. */
  public RejectedException(String message) {
    super(Kind.REJECTED, message);
  }
}
