package dev.pulsecache.spring.keys;

import org.jspecify.annotations.Nullable;

/** A map key that compares {@code value} by identity. */
public record Identity(@Nullable Object value) {
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(@Nullable Object other) {
    return other instanceof Identity identity && identity.value == value;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(value);
  }
}
