package dev.pulsecache.store.state;

import java.util.Arrays;

/** An encoded key as a map key. It is comparable so that colliding hashes cost O(log n). */
@SuppressWarnings("ArrayRecordComponent") // Equality is by content.
public record RowKey(byte[] bytes) implements Comparable<RowKey> {
  @Override
  public boolean equals(Object other) {
    return other instanceof RowKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public int compareTo(RowKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
