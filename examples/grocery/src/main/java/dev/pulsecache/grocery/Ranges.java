package dev.pulsecache.grocery;

/** Argument checks for request records. A failure becomes HTTP status 400. */
final class Ranges {
  private Ranges() {}

  static void checkRange(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d: %d".formatted(name, min, max, value));
    }
  }
}
