package dev.pulsecache.config;

/**
 * Errors in a file or argument that the user supplied. The message has one line per error; the
 * {@code pulse} command prints it without a stack trace and exits with status 2.
 */
public final class InvalidInputException extends RuntimeException {
  public InvalidInputException(String message) {
    super(message);
  }
}
