package dev.pulsecache.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** The field encodings shared by frames and the handshake. */
final class WirePrimitives {
  private WirePrimitives() {}

  /** Writes {@code value} as unsigned LEB128. */
  static void writeVarint(ByteBuf output, long value) {
    while ((value & ~0x7FL) != 0) {
      output.writeByte((int) value | 0x80);
      value >>>= 7;
    }
    output.writeByte((int) value);
  }

  static long readVarint(ByteBuf input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = input.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new WireFormatException("varint is longer than 10 bytes");
  }

  /** Maps integers of small magnitude to small unsigned integers. */
  static long encodeZigZag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  static long decodeZigZag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  static int readBoundedVarint(ByteBuf input, String field, int limit) {
    return checkLimit(field, readVarint(input), limit);
  }

  static <E extends Enum<E>> E readEnum(ByteBuf input, String field, E[] constants) {
    return constants[readBoundedVarint(input, field, constants.length - 1)];
  }

  static void writePayload(ByteBuf output, byte[] payload) {
    writeBytes(output, payload, "payload length", WireLimits.MAX_PAYLOAD_BYTES);
  }

  static byte[] readPayload(ByteBuf input) {
    return readBytes(input, "payload length", WireLimits.MAX_PAYLOAD_BYTES);
  }

  static void writeString(ByteBuf output, String value) {
    writeBytes(output, value.getBytes(UTF_8), "string length", WireLimits.MAX_STRING_BYTES);
  }

  static String readString(ByteBuf input) {
    return new String(readBytes(input, "string length", WireLimits.MAX_STRING_BYTES), UTF_8);
  }

  /** Returns the unsigned {@code value} if it is at most {@code limit}, and throws otherwise. */
  static int checkLimit(String field, long value, int limit) {
    if (value < 0 || value > limit) {
      throw new WireFormatException(
          "%s is %s, above the limit of %d".formatted(field, Long.toUnsignedString(value), limit));
    }
    return (int) value;
  }

  private static void writeBytes(ByteBuf output, byte[] bytes, String field, int limit) {
    writeVarint(output, checkLimit(field, bytes.length, limit));
    output.writeBytes(bytes);
  }

  static byte[] readBytes(ByteBuf input, String field, int limit) {
    int length = readBoundedVarint(input, field, limit);
    byte[] bytes = new byte[checkLimit(field, length, input.readableBytes())];
    input.readBytes(bytes);
    return bytes;
  }
}
