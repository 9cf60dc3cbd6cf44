package dev.pulsecache.workload.expression;

import java.nio.ByteBuffer;

/**
 * A compact binary form of values: an integer as its zigzag number, a list as its size followed by
 * its elements. Each number is a base-128 varint whose first byte gives up its lowest bit to mark a
 * list.
 */
public final class ValueCodec {
  private ValueCodec() {}

  /** Returns the number of bytes that {@link #write} produces. */
  public static int getSize(Value value) {
    int size = (Long.SIZE - Long.numberOfLeadingZeros(getNumber(value))) / 7 + 1;
    if (value instanceof ListValue list) {
      for (int index = 0; index < list.size(); index++) {
        size += getSize(list.get(index));
      }
    }
    return size;
  }

  public static void write(ByteBuffer buffer, Value value) {
    long number = getNumber(value);
    long group = ((number & 0x3F) << 1) | (value instanceof ListValue ? 1 : 0);
    for (number >>>= 6; number != 0; number >>>= 7) {
      buffer.put((byte) (group | 0x80));
      group = number & 0x7F;
    }
    buffer.put((byte) group);
    if (value instanceof ListValue list) {
      for (int index = 0; index < list.size(); index++) {
        write(buffer, list.get(index));
      }
    }
  }

  public static byte[] toBytes(Value value) {
    var bytes = new byte[getSize(value)];
    write(ByteBuffer.wrap(bytes), value);
    return bytes;
  }

  public static Value read(ByteBuffer buffer) {
    long group = buffer.get();
    boolean isList = (group & 1) != 0;
    long number = (group & 0x7F) >> 1;
    for (int shift = 6; group < 0; shift += 7) {
      group = buffer.get();
      number |= (group & 0x7F) << shift;
    }
    if (!isList) {
      return Value.of((number >>> 1) ^ -(number & 1));
    }
    if (Long.compareUnsigned(number, buffer.remaining()) > 0) {
      throw new IllegalArgumentException(
          "list size " + number + " exceeds the remaining " + buffer.remaining() + " bytes");
    }
    var elements = new Value[(int) number];
    for (int index = 0; index < elements.length; index++) {
      elements[index] = read(buffer);
    }
    return ListValue.of(elements);
  }

  private static long getNumber(Value value) {
    return value instanceof ListValue list
        ? list.size()
        : (value.asLong() << 1) ^ (value.asLong() >> 63);
  }
}
