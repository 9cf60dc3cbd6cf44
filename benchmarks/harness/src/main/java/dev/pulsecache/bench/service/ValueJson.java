package dev.pulsecache.bench.service;

import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Parses the JSON of a value: an integer or an array of values. It runs for every argument and
 * reply, where creating a general JSON parser would cost more than the parsing.
 */
public final class ValueJson {
  private static final int MAX_DEPTH = 100;

  private ValueJson() {}

  /** Parses all of {@code text}, or throws {@link IllegalArgumentException}. */
  public static Value parse(String text) {
    var input = ByteBuffer.wrap(text.getBytes(StandardCharsets.ISO_8859_1));
    Value value = read(input);
    skipWhitespace(input);
    if (input.hasRemaining()) {
      throw createError(input, "the end of the value");
    }
    return value;
  }

  /** Reads one value and leaves the position after it. */
  static Value read(ByteBuffer input) {
    return readValue(input, 0);
  }

  private static Value readValue(ByteBuffer input, int depth) {
    if (!acceptCharacter(input, '[')) {
      return Value.of(readInteger(input));
    }
    if (depth == MAX_DEPTH) {
      throw createError(input, "at most " + MAX_DEPTH + " nested arrays");
    }
    if (acceptCharacter(input, ']')) {
      return ListValue.EMPTY;
    }
    List<Value> elements = new ArrayList<>();
    do {
      elements.add(readValue(input, depth + 1));
    } while (acceptCharacter(input, ','));
    if (!acceptCharacter(input, ']')) {
      throw createError(input, "\",\" or \"]\"");
    }
    return ListValue.copyOf(elements);
  }

  private static long readInteger(ByteBuffer input) {
    long sign = acceptCharacter(input, '-') ? -1 : 1;
    int start = input.position();
    long value = 0;
    try {
      while (peekByte(input) >= '0' && peekByte(input) <= '9') {
        value = Math.addExact(Math.multiplyExact(value, 10), sign * (input.get() - '0'));
      }
    } catch (ArithmeticException e) {
      throw createError(input, "an integer of at most 64 bits");
    }
    if (input.position() == start) {
      throw createError(input, "a JSON integer or array");
    }
    return value;
  }

  private static boolean acceptCharacter(ByteBuffer input, char expected) {
    skipWhitespace(input);
    return peekByte(input) == expected && input.get() == expected;
  }

  static void skipWhitespace(ByteBuffer input) {
    while (Character.isWhitespace(peekByte(input))) {
      input.get();
    }
  }

  private static int peekByte(ByteBuffer input) {
    return input.hasRemaining() ? input.get(input.position()) & 0xFF : 0;
  }

  private static IllegalArgumentException createError(ByteBuffer input, String expected) {
    return new IllegalArgumentException("expected " + expected + " at offset " + input.position());
  }
}
