package dev.pulsecache.spring;

import org.jspecify.annotations.Nullable;

/**
 * One method's reads of clocks, random numbers, files and the state of libraries, and its own
 * expiry. Thread-safe.
 */
final class VolatileReads {
  final TrackingScope scope;
  volatile @Nullable MissCause inputCause;
  volatile boolean hasDeclaredExpiry;
  final FieldReads libraryReads = new FieldReads();

  VolatileReads(TrackingScope scope) {
    this.scope = scope;
  }

  /** Records the state inside the objects of libraries that {@code field} leads to. */
  void addLibraryState(SharedField field) {
    if (hasDeclaredExpiry || inputCause != null) {
      return; // Only the expiry decides whether the result is saved.
    }
    StateSnapshot snapshot = libraryReads.addField(field.getLibraryView());
    if (snapshot == null || snapshot.isPartial()) {
      inputCause = MissCause.createUncomparableLibraryState(field.getName());
    }
  }

  void copyLibraryState(FieldReads target) {
    if (!hasDeclaredExpiry) {
      target.addAll(libraryReads);
    }
  }

  /** Returns null if there was no such read, or if an expiry accounts for it. */
  @Nullable MissCause findCause() {
    return hasDeclaredExpiry ? null : inputCause;
  }
}
