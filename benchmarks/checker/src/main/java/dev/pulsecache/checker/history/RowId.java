package dev.pulsecache.checker.history;

import dev.pulsecache.workload.expression.ListValue;

/** Identifies a row of a workload's table. */
public record RowId(int tableIndex, ListValue key) {
  void writeTo(ValueWriter output) {
    output.writeLong(tableIndex);
    output.writeValue(key);
  }

  static RowId readFrom(ValueReader input) {
    return new RowId((int) input.readLong(), input.readValue().asList());
  }
}
