package dev.pulsecache.checker.history;

import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;

/**
 * Decodes the output of a {@link ValueWriter}. Truncated input causes an {@link
 * IllegalArgumentException}. Not thread-safe.
 */
public final class ValueReader {
  private final byte[] bytes;
  private int offset;

  public ValueReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean hasRemaining() {
    return offset < bytes.length;
  }

  public long readLong() {
    long encoded = 0;
    for (int shift = 0; shift < Long.SIZE && hasRemaining(); shift += 7) {
      byte next = bytes[offset++];
      encoded |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (encoded >>> 1) ^ -(encoded & 1);
      }
    }
    throw new IllegalArgumentException("unterminated varint before offset " + offset);
  }

  public Value readValue() {
    long tag = readLong();
    if ((tag & 1) == 0) {
      return Value.of(tag >> 1);
    }
    if (tag == ValueWriter.WIDE_TAG) {
      return Value.of(readLong());
    }
    var elements = new Value[checkCount(tag >> 1)];
    for (int index = 0; index < elements.length; index++) {
      elements[index] = readValue();
    }
    return ListValue.of(elements);
  }

  int readCount() {
    return checkCount(readLong());
  }

  String readText() {
    var text = new StringBuilder();
    for (int remaining = readCount(); remaining > 0; remaining--) {
      text.append((char) readLong());
    }
    return text.toString();
  }

  private int checkCount(long count) {
    if (count < 0 || count > bytes.length - offset) {
      throw new IllegalArgumentException(
          "element count "
              + count
              + " does not fit the "
              + (bytes.length - offset)
              + " remaining bytes");
    }
    return (int) count;
  }
}
