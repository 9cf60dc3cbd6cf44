package dev.pulsecache.checker;

/** A search exceeded its budget or needed a value that the history does not determine. */
final class UndecidedException extends RuntimeException {
  UndecidedException() {
    super(null, null, false, false);
  }
}
