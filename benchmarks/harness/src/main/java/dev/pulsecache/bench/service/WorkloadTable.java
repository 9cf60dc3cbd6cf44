package dev.pulsecache.bench.service;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.workload.expression.IntegerValue;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;

/** A table of the API, with the format of its rows. */
final class WorkloadTable<V> {
  final Table<V> table;
  final MessageFormat<StoredRow, V> rowFormat;

  WorkloadTable(String name, MessageFormat<StoredRow, V> rowFormat) {
    this.table = Table.of(name, rowFormat.codec());
    this.rowFormat = rowFormat;
  }

  /** A part that is a list becomes its JSON text. */
  Key<V> getKey(ListValue key) {
    var parts = new Object[key.size()];
    for (int index = 0; index < parts.length; index++) {
      Value part = key.get(index);
      parts[index] = part instanceof IntegerValue(long integer) ? integer : part.toString();
    }
    return table.getKey(parts);
  }

  CallFuture<?> putRow(StoreWriter store, ListValue key, StoredRow row) {
    return store.putAsync(getKey(key), rowFormat.createMessage(row));
  }

  byte[] encodeRow(StoredRow row) {
    return table.getCodec().encode(rowFormat.createMessage(row));
  }

  StoredRow decodeRow(byte[] bytes) {
    return rowFormat.readValue(table.getCodec().decode(bytes));
  }
}
