package dev.pulsecache.bench.service;

import dev.pulsecache.checker.history.ValueReader;
import dev.pulsecache.checker.history.ValueWriter;
import dev.pulsecache.workload.expression.Value;

/**
 * The content of a row.
 *
 * @param version the number of puts that have changed the value
 */
record StoredRow(long version, Value value) {
  static StoredRow readFrom(ValueReader input) {
    return new StoredRow(input.readLong(), input.readValue());
  }

  /** Returns the row after a put of {@code newValue}. */
  StoredRow withValue(Value newValue) {
    return newValue.equals(value) ? this : new StoredRow(version + 1, newValue);
  }

  void writeTo(ValueWriter output) {
    output.writeLong(version);
    output.writeValue(value);
  }
}
