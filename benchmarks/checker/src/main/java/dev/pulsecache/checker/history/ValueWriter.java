package dev.pulsecache.checker.history;

import dev.pulsecache.workload.expression.IntegerValue;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.Arrays;

/**
 * Encodes integers and values as zigzag varints. A value starts with a tag: an even tag is twice an
 * integer, a positive odd tag is twice a list's size plus one, and {@link #WIDE_TAG} precedes an
 * integer that needs all 64 bits. Not thread-safe.
 */
public final class ValueWriter {
  static final long WIDE_TAG = -1;
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[32];
  private int size;

  public void writeLong(long value) {
    if (bytes.length - size < MAX_VARINT_BYTES) {
      bytes = Arrays.copyOf(bytes, bytes.length * 2);
    }
    long remaining = (value << 1) ^ (value >> 63);
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      bytes[size++] = (byte) (remaining | 0x80);
    }
    bytes[size++] = (byte) remaining;
  }

  public void writeValue(Value value) {
    switch (value) {
      case IntegerValue(long integer) when (integer << 1) >> 1 == integer ->
          writeLong(integer << 1);
      case IntegerValue(long integer) -> {
        writeLong(WIDE_TAG);
        writeLong(integer);
      }
      case ListValue list -> {
        writeLong(2L * list.size() + 1);
        for (int index = 0; index < list.size(); index++) {
          writeValue(list.get(index));
        }
      }
    }
  }

  void writeText(String text) {
    writeLong(text.length());
    text.chars().forEach(this::writeLong);
  }

  public int getSize() {
    return size;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  void clear() {
    size = 0;
  }
}
