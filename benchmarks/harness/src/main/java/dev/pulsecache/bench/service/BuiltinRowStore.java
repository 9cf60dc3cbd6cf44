package dev.pulsecache.bench.service;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import org.jspecify.annotations.Nullable;

/** The rows of a workload in the cluster's own store. */
record BuiltinRowStore(WorkloadSchema schema, @Nullable TtlCache ttlCache) implements RowStore {
  @Override
  public CallFuture<Value> startGet(ReadContext context, TableSpec table, ListValue key) {
    return startGet(context, schema.getTable(table), key, table.valueBytes());
  }

  private <V> CallFuture<Value> startGet(
      ReadContext context, WorkloadTable<V> table, ListValue keyParts, int valueBytes) {
    Key<V> key = table.getKey(keyParts);
    var row =
        ttlCache == null
            ? context.getStore().getAsync(key)
            : ttlCache.startRead(context, key, valueBytes, () -> context.getStore().getAsync(key));
    return () -> table.rowFormat.readValue(row.join().orElseThrow()).value();
  }

  @Override
  public CallFuture<PutFunction.Change> startPut(
      WriteContext context,
      PutFunction<?, ?, ?> put,
      ListValue key,
      PutFunction.Argument argument) {
    return put.startUpdate(context, key, argument);
  }
}
