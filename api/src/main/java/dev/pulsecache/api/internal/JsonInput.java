package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Reads one document, and accepts only the bytes that {@link JsonOutput} writes for the value that
 * it returns. Anything else, valid JSON included, ends with a {@link RuntimeException}. Not
 * thread-safe.
 */
final class JsonInput {
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  /** Parsing a longer number can take quadratic time. */
  private static final int MAX_NUMBER_LENGTH = 100;

  private static final int MAX_EXACT_DIGIT_COUNT = 15;

  private final byte[] bytes;
  private int position;
  private int depth;

  /** What the values that have been read take, by the rules of {@link HeapSizes}. */
  long heapBytes;

  JsonInput(byte[] bytes) {
    this.bytes = bytes;
  }

  static void require(boolean condition) {
    if (!condition) {
      throw new UnsupportedJsonException();
    }
  }

  boolean isAtEnd() {
    return position == bytes.length;
  }

  void enterContainer() {
    require(++depth <= JsonOutput.MAX_DEPTH);
  }

  void exitContainer() {
    depth--;
  }

  boolean tryReadByte(char expected) {
    if (position < bytes.length && bytes[position] == expected) {
      position++;
      return true;
    }
    return false;
  }

  void readByte(char expected) {
    require(tryReadByte(expected));
  }

  boolean tryReadLiteral(JsonLiteral literal) {
    if (literal.matchesAt(bytes, position)) {
      position += literal.length;
      return true;
    }
    return false;
  }

  void readLiteral(JsonLiteral literal) {
    require(tryReadLiteral(literal));
  }

  boolean tryReadNull() {
    return position < bytes.length && bytes[position] == 'n' && tryReadLiteral(JsonLiteral.NULL);
  }

  boolean readBoolean() {
    if (tryReadLiteral(JsonLiteral.TRUE)) {
      return true;
    }
    readLiteral(JsonLiteral.FALSE);
    return false;
  }

  /** Appends the next digits to {@code prefix}. The result may have overflowed. */
  private long readDigits(long prefix) {
    long value = prefix;
    int index = position;
    for (; index < bytes.length && bytes[index] >= '0' && bytes[index] <= '9'; index++) {
      value = value * 10 + (bytes[index] - '0');
    }
    position = index;
    return value;
  }

  long readLong() {
    boolean isNegative = tryReadByte('-');
    int start = position;
    long magnitude = readDigits(0);
    int digitCount = position - start;
    // A number of 19 digits fits in 64 bits, so an overflow shows in the sign.
    require(
        digitCount > 0
            && digitCount <= 19
            && (bytes[start] != '0' || (digitCount == 1 && !isNegative))
            && (magnitude >= 0 || (isNegative && magnitude == Long.MIN_VALUE)));
    return isNegative ? -magnitude : magnitude;
  }

  int readInt() {
    long value = readLong();
    require(value == (int) value);
    return (int) value;
  }

  short readShort() {
    long value = readLong();
    require(value == (short) value);
    return (short) value;
  }

  /** See {@link JsonOutput#writeDouble}. A quotient of two exact doubles is correctly rounded. */
  double readDouble() {
    int start = position;
    boolean isNegative = tryReadByte('-');
    int integerStart = position;
    long integerPart = readDigits(0);
    int integerDigitCount = position - integerStart;
    if (integerDigitCount > 0 && tryReadByte('.')) {
      int fractionStart = position;
      long digits = readDigits(integerPart);
      int fractionDigitCount = position - fractionStart;
      if (fractionDigitCount > 0
          && integerDigitCount + fractionDigitCount <= MAX_EXACT_DIGIT_COUNT
          && (integerDigitCount == 1 || bytes[integerStart] != '0')
          && (fractionDigitCount == 1 || bytes[position - 1] != '0')
          && !tryReadByte('E')) {
        long divisor = 10;
        for (int count = 1; count < fractionDigitCount; count++) {
          divisor *= 10;
        }
        double magnitude = (double) digits / (double) divisor;
        require(
            digits == 0
                || (magnitude >= JsonOutput.MIN_PLAIN_DOUBLE
                    && magnitude < JsonOutput.MAX_PLAIN_DOUBLE));
        return isNegative ? -magnitude : magnitude;
      }
    }
    position = start;
    String text = readNumberText();
    double value = Double.parseDouble(text);
    require(Double.toString(value).equals(text));
    return value;
  }

  float readFloat() {
    String text = readNumberText();
    float value = Float.parseFloat(text);
    require(Float.toString(value).equals(text));
    return value;
  }

  /** Returns the next characters that may belong to a number. The caller checks their form. */
  String readNumberText() {
    int start = position;
    while (position < bytes.length && "0123456789-+.E".indexOf(bytes[position]) >= 0) {
      position++;
    }
    require(position - start <= MAX_NUMBER_LENGTH);
    return new String(bytes, start, position - start, ISO_8859_1);
  }

  String readString() {
    readByte('"');
    int start = position;
    position = findSpecialByte(start);
    if (!tryReadByte('"')) {
      return readEscapedString(start);
    }
    int length = position - 1 - start;
    return length == 0 ? "" : new String(bytes, start, length, ISO_8859_1);
  }

  /** Returns the index of the next quote, backslash, control character or non-ASCII byte. */
  private int findSpecialByte(int start) {
    int index = start;
    for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      long word = (long) JsonLiteral.WORDS.get(bytes, index);
      // A subtraction sets the high bit of the lowest byte that it makes negative.
      long matches =
          (word
                  | (word - ' ' * LOW_BITS)
                  | ((word ^ ('"' * LOW_BITS)) - LOW_BITS)
                  | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS))
              & HIGH_BITS;
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < bytes.length
        && bytes[index] >= ' '
        && bytes[index] != '"'
        && bytes[index] != '\\') {
      index++;
    }
    return index;
  }

  /** Decodes leniently, and then checks that the result encodes to the same bytes. */
  private String readEscapedString(int start) {
    while (position < bytes.length && bytes[position] != '"') {
      position += bytes[position] == '\\' ? 2 : 1;
    }
    readByte('"');
    String text = unescapeString(new String(bytes, start, position - 1 - start, UTF_8));
    byte[] expected = JsonOutput.quoteString(text).getBytes(UTF_8);
    require(Arrays.equals(bytes, start - 1, position, expected, 0, expected.length));
    return text;
  }

  private static String unescapeString(String content) {
    if (content.indexOf('\\') < 0) {
      return content;
    }
    var text = new StringBuilder(content.length());
    for (int index = 0; index < content.length(); index++) {
      char character = content.charAt(index);
      if (character == '\\') {
        character =
            switch (content.charAt(++index)) {
              case 'b' -> '\b';
              case 't' -> '\t';
              case 'n' -> '\n';
              case 'f' -> '\f';
              case 'r' -> '\r';
              case 'u' -> {
                index += 4;
                yield (char) Integer.parseInt(content, index - 3, index + 1, 16);
              }
              default -> content.charAt(index);
            };
      }
      text.append(character);
    }
    return text.toString();
  }
}
