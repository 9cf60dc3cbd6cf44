package dev.pulsecache.transport;

/** Data violates the wire format or one of its limits. The message contains no payload bytes. */
public final class WireFormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public WireFormatException(String message) {
    super(message);
  }
}
