package dev.pulsecache.simulator;

import com.google.errorprone.annotations.FormatMethod;

/** Reports that the protocol broke one of its promises in a simulation. */
final class InvariantViolation extends AssertionError {
  enum Kind {
    FRESHNESS,
    AUDIT,
    NONDETERMINISM,
    MEMORY,
    LIVENESS,
    SURVIVAL,
    LEAK
  }

  @FormatMethod
  InvariantViolation(Kind kind, String format, Object... arguments) {
    super(kind + ": " + String.format(format, arguments));
  }
}
