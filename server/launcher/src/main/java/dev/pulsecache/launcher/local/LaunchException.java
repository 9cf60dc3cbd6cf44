package dev.pulsecache.launcher.local;

import java.io.IOException;

/** A process could not be started or controlled. The message is complete without a stack trace. */
public final class LaunchException extends IOException {
  LaunchException(String message) {
    super(message);
  }
}
