package dev.pulsecache.config;

import java.io.IOException;

/**
 * Errors in a file or argument that the user supplied. The message has one line per error; the
 * {@code pulse} command prints it without a stack trace and exits with status 2.
 */
public final class InvalidInputException extends RuntimeException {
  public InvalidInputException(String message) {
    super(message);
  }

  /** Reports a file that could not be read, and that may be readable later. */
  public InvalidInputException(String message, IOException cause) {
    super(message, cause);
  }
}
