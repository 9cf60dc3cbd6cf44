package dev.pulsecache.protocol.origin;

import dev.pulsecache.protocol.CallKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The store keys from a start, inclusive, to an end, exclusive, in unsigned order. Immutable. */
public final class KeyRange {
  /** Follows every key, because each starts with an ASCII table name. */
  private static final byte[] MAX_KEY = {-1};

  public static final KeyRange ALL = of(new byte[0], MAX_KEY);

  private static final String RESULT_ENDPOINT = "range";
  private static final int START_OFFSET = Character.BYTES;

  /** The start's length, the start and the end. A result's key shares this array. */
  private final byte[] encoded;

  private KeyRange(byte[] encoded) {
    this.encoded = encoded;
  }

  /** Returns a range that is empty unless {@code start} precedes {@code end}. */
  public static KeyRange of(byte[] start, byte[] end) {
    ByteBuffer buffer = ByteBuffer.allocate(START_OFFSET + start.length + end.length);
    return new KeyRange(buffer.putChar((char) start.length).put(start).put(end).array());
  }

  /** Returns the range of the keys that start with {@code prefix}. */
  public static KeyRange ofPrefix(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && prefix[length - 1] == -1) {
      length--;
    }
    if (length == 0) {
      return of(prefix, MAX_KEY);
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return of(prefix, end);
  }

  /** Returns the range of the result with this key, or null if that result is a single key. */
  public static @Nullable KeyRange fromResultKey(CallKey key) {
    return key.getEndpoint().equals(RESULT_ENDPOINT) ? new KeyRange(key.getArgument()) : null;
  }

  public CallKey toResultKey() {
    return new CallKey(RESULT_ENDPOINT, encoded);
  }

  public byte[] getStart() {
    return Arrays.copyOfRange(encoded, START_OFFSET, getEndOffset());
  }

  public byte[] getEnd() {
    return Arrays.copyOfRange(encoded, getEndOffset(), encoded.length);
  }

  /** Returns the part of this range that is at or after {@code key}. */
  public KeyRange startAt(byte[] key) {
    return startsAfter(key) ? this : of(key, getEnd());
  }

  public KeyRange startAfter(byte[] key) {
    return startAt(Arrays.copyOf(key, key.length + 1));
  }

  public KeyRange endBefore(byte[] key) {
    return endsAfter(key) ? of(getStart(), key) : this;
  }

  /** Returns the part of this range that is at or before {@code key}. */
  public KeyRange endAt(byte[] key) {
    return endBefore(Arrays.copyOf(key, key.length + 1));
  }

  public boolean contains(byte[] key) {
    return !startsAfter(key) && endsAfter(key);
  }

  /** Returns a view of the entries in this range. {@code map} must be in unsigned key order. */
  public <V> NavigableMap<byte[], V> selectEntries(NavigableMap<byte[], V> map) {
    byte[] start = getStart();
    return endsAfter(start)
        ? map.subMap(start, true, getEnd(), false)
        : Collections.emptyNavigableMap();
  }

  boolean startsAfter(byte[] key) {
    return Arrays.compareUnsigned(encoded, START_OFFSET, getEndOffset(), key, 0, key.length) > 0;
  }

  boolean endsAfter(byte[] key) {
    return Arrays.compareUnsigned(encoded, getEndOffset(), encoded.length, key, 0, key.length) > 0;
  }

  int compareStart(KeyRange other) {
    return Arrays.compareUnsigned(
        encoded, START_OFFSET, getEndOffset(), other.encoded, START_OFFSET, other.getEndOffset());
  }

  int compareEnd(KeyRange other) {
    return Arrays.compareUnsigned(
        encoded,
        getEndOffset(),
        encoded.length,
        other.encoded,
        other.getEndOffset(),
        other.encoded.length);
  }

  private int getEndOffset() {
    return START_OFFSET + (Byte.toUnsignedInt(encoded[0]) << 8) + Byte.toUnsignedInt(encoded[1]);
  }
}
