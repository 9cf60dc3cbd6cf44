package dev.pulsecache.bench.service;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;

/** Runs the get and put steps of handlers. A step may run as late as the join of its future. */
interface RowStore {
  CallFuture<Value> startGet(ReadContext context, TableSpec table, ListValue key);

  CallFuture<PutFunction.Change> startPut(
      WriteContext context, PutFunction<?, ?, ?> put, ListValue key, PutFunction.Argument argument);
}
