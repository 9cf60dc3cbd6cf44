package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes one document with the bytes that {@link CanonicalJson} would write. Not thread-safe. */
final class JsonOutput {
  /** Well below Jackson's limit, and low enough for any stack. */
  static final int MAX_DEPTH = 100;

  /** {@link Double#toString} uses an exponent outside this range. */
  static final double MIN_PLAIN_DOUBLE = 1e-3;

  static final double MAX_PLAIN_DOUBLE = 1e7;

  private static final int SHORT_DOUBLE_SCALE = 10_000;
  private static final int MAX_LONG_LENGTH = 20;
  private static final int INITIAL_CAPACITY = 1 << 10;
  private static final int MAX_REUSED_CAPACITY = 256 << 10;

  /** Each handler has a new virtual thread, so a thread-local buffer would never be reused. */
  private static final AtomicReference<byte @Nullable []> SPARE_BUFFER = new AtomicReference<>();

  private byte[] buffer;
  private int length;
  private int depth;

  JsonOutput() {
    byte[] spare = SPARE_BUFFER.getAndSet(null);
    buffer = spare == null ? new byte[INITIAL_CAPACITY] : spare;
  }

  /** Returns the document. The output must not be used afterwards. */
  byte[] finishDocument() {
    byte[] document = Arrays.copyOf(buffer, length);
    if (buffer.length <= MAX_REUSED_CAPACITY) {
      SPARE_BUFFER.setRelease(buffer);
    }
    return document;
  }

  void enterContainer() {
    if (++depth > MAX_DEPTH) {
      throw new UnsupportedJsonException();
    }
  }

  void exitContainer() {
    depth--;
  }

  private void reserveBytes(int byteCount) {
    if (buffer.length - length < byteCount) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, Math.addExact(length, byteCount)));
    }
  }

  void writeByte(char character) {
    reserveBytes(1);
    buffer[length++] = (byte) character;
  }

  void writeLiteral(JsonLiteral literal) {
    reserveBytes(literal.length + Long.BYTES);
    literal.copyTo(buffer, length);
    length += literal.length;
  }

  /** Writes {@code text} without quotes or escapes. */
  void writeRaw(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
  }

  void writeBoolean(boolean value) {
    writeLiteral(value ? JsonLiteral.TRUE : JsonLiteral.FALSE);
  }

  void writeLong(long value) {
    reserveBytes(MAX_LONG_LENGTH);
    byte[] bytes = buffer;
    if (value < 0) {
      bytes[length++] = '-';
    }
    // Only the negative range holds the magnitude of every value.
    long remainder = value < 0 ? value : -value;
    int digitCount = 1;
    for (long bound = -10; remainder <= bound && digitCount < 19; bound *= 10) {
      digitCount++;
    }
    int start = length;
    length += digitCount;
    for (int index = length - 1; index >= start; index--) {
      long quotient = remainder / 10;
      bytes[index] = (byte) ('0' + quotient * 10 - remainder);
      remainder = quotient;
    }
  }

  /**
   * No two decimals of at most 15 digits round to the same double. So one that rounds to {@code
   * value} is its shortest form, which {@link Double#toString} would find much more slowly.
   */
  void writeDouble(double value) {
    double magnitude = Math.abs(value);
    long scaled = (long) (magnitude * SHORT_DOUBLE_SCALE + 0.5);
    if (magnitude >= MIN_PLAIN_DOUBLE
        && magnitude < MAX_PLAIN_DOUBLE
        && (double) scaled / SHORT_DOUBLE_SCALE == magnitude) {
      if (value < 0) {
        writeByte('-');
      }
      writeLong(scaled / SHORT_DOUBLE_SCALE);
      writeByte('.');
      int fraction = (int) (scaled % SHORT_DOUBLE_SCALE);
      do {
        fraction *= 10;
        writeByte((char) ('0' + fraction / SHORT_DOUBLE_SCALE));
        fraction %= SHORT_DOUBLE_SCALE;
      } while (fraction != 0);
    } else if (Double.isFinite(value)) {
      writeRaw(Double.toString(value));
    } else {
      throw new UnsupportedJsonException();
    }
  }

  void writeFloat(float value) {
    if (!Float.isFinite(value)) {
      throw new UnsupportedJsonException();
    }
    writeRaw(Float.toString(value));
  }

  void writeString(String text) {
    int charCount = text.length();
    reserveBytes(charCount + 2);
    byte[] bytes = buffer;
    int offset = length + 1;
    for (int index = 0; index < charCount; index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > 0x7f || character == '"' || character == '\\') {
        writeRaw(quoteString(text));
        return;
      }
      bytes[offset + index] = (byte) character;
    }
    bytes[length] = '"';
    bytes[offset + charCount] = '"';
    length += charCount + 2;
  }

  /** Returns the JSON of {@code text}. An unpaired surrogate is unsupported. */
  static String quoteString(String text) {
    if (!PlainScalars.isLossless(text)) {
      throw new UnsupportedJsonException();
    }
    var json = new StringBuilder(text.length() + 2).append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      switch (character) {
        case '"', '\\' -> json.append('\\').append(character);
        case '\b' -> json.append("\\b");
        case '\t' -> json.append("\\t");
        case '\n' -> json.append("\\n");
        case '\f' -> json.append("\\f");
        case '\r' -> json.append("\\r");
        default -> {
          if (character < ' ') {
            json.append(String.format(Locale.ROOT, "\\u%04X", (int) character));
          } else {
            json.append(character);
          }
        }
      }
    }
    return json.append('"').toString();
  }
}
