package dev.pulsecache.config;

/**
 * Mistakes in a file or argument that the user supplied. The message has one line per mistake; the
 * {@code pulse} command prints it without a stack trace and exits with status 2.
 */
public final class InvalidInputException extends RuntimeException {
  public InvalidInputException(String message) {
    super(message);
  }
}
