package dev.pulsecache.spring;

import org.jspecify.annotations.Nullable;

/** One method's reads of clocks, random numbers and files, and its own expiry. Thread-safe. */
final class VolatileReads {
  final TrackingScope scope;
  volatile @Nullable MissCause inputCause;
  volatile boolean hasDeclaredExpiry;

  VolatileReads(TrackingScope scope) {
    this.scope = scope;
  }

  /** Returns null if there was no such read, or if an expiry accounts for it. */
  @Nullable MissCause findCause() {
    return hasDeclaredExpiry ? null : inputCause;
  }
}
