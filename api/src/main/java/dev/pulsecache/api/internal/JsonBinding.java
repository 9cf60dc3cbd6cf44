package dev.pulsecache.api.internal;

import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the values of one {@link PlainType}. Thread-safe. A method throws a {@link
 * RuntimeException} if it leaves the value or the document to Jackson.
 */
abstract class JsonBinding {
  abstract void writeValue(JsonOutput output, Object value);

  abstract Object readValue(JsonInput input);

  void writeNullable(JsonOutput output, @Nullable Object value) {
    if (value == null) {
      output.writeLiteral(JsonLiteral.NULL);
    } else {
      writeValue(output, value);
    }
  }

  @Nullable Object readNullable(JsonInput input) {
    return input.tryReadNull() ? null : readValue(input);
  }
}
