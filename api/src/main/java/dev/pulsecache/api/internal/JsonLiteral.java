package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A constant part of a JSON document, which is compared and copied eight bytes at a time. */
final class JsonLiteral {
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final JsonLiteral NULL = new JsonLiteral("null");
  static final JsonLiteral TRUE = new JsonLiteral("true");
  static final JsonLiteral FALSE = new JsonLiteral("false");

  final int length;
  private final byte[] bytes;

  /** The bytes, padded with zeros. */
  private final long[] words;

  private final long lastWordMask;

  /** {@code text} is not empty. */
  JsonLiteral(String text) {
    bytes = text.getBytes(UTF_8);
    length = bytes.length;
    words = new long[Math.ceilDiv(length, Long.BYTES)];
    byte[] padded = Arrays.copyOf(bytes, words.length * Long.BYTES);
    Arrays.setAll(words, index -> (long) WORDS.get(padded, index * Long.BYTES));
    lastWordMask = -1L >>> ((padded.length - length) * Byte.SIZE);
  }

  /** Writes the bytes at {@code offset}, and may overwrite the seven bytes after them. */
  void copyTo(byte[] target, int offset) {
    for (int index = 0; index < words.length; index++) {
      WORDS.set(target, offset + index * Long.BYTES, words[index]);
    }
  }

  boolean matchesAt(byte[] source, int offset) {
    if (source.length - offset < words.length * Long.BYTES) {
      return source.length - offset >= length
          && Arrays.equals(source, offset, offset + length, bytes, 0, length);
    }
    int lastIndex = words.length - 1;
    for (int index = 0; index < lastIndex; index++) {
      if ((long) WORDS.get(source, offset + index * Long.BYTES) != words[index]) {
        return false;
      }
    }
    return ((long) WORDS.get(source, offset + lastIndex * Long.BYTES) & lastWordMask)
        == words[lastIndex];
  }
}
