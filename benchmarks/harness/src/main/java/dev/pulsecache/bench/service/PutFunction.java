package dev.pulsecache.bench.service;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.Arrays;
import java.util.Optional;

/**
 * The update function of one put step. Its argument carries the handler's variables that the value
 * expression reads, and the seed of its {@code random()} values, so that a rerun gives the same
 * row.
 */
final class PutFunction<V, A, R> {
  /** What the store needs to evaluate the value. */
  record Argument(ListValue variables, long randomSeed) {}

  /** What the put did. */
  record Change(StoredRow oldRow, Value newValue) {}

  final UpdateFunction<V, A, R> function;
  final boolean usesRandom;

  private final WorkloadTable<V> table;
  private final MessageFormat<Argument, A> argumentFormat;
  private final MessageFormat<Change, R> changeFormat;
  private final Step.Put put;
  private final int slotCount;
  private final int[] capturedSlots;

  PutFunction(
      String name,
      Step.Put put,
      int slotCount,
      WorkloadTable<V> table,
      MessageFormat<Argument, A> argumentFormat,
      MessageFormat<Change, R> changeFormat) {
    this.table = table;
    this.argumentFormat = argumentFormat;
    this.changeFormat = changeFormat;
    this.put = put;
    this.slotCount = slotCount;
    usesRandom = put.value().usesRandom();
    // Slots are numbered in declaration order, so those from oldSlot on are the expression's own.
    capturedSlots =
        put.value()
            .streamNodes()
            .mapToInt(
                node ->
                    node instanceof Expression.Variable variable ? variable.slot() : put.oldSlot())
            .filter(slot -> slot < put.oldSlot())
            .distinct()
            .toArray();
    function =
        new UpdateFunction<>(
            name, table.table, argumentFormat.codec(), changeFormat.codec(), this::applyPut);
  }

  TableSpec getTableSpec() {
    return put.table();
  }

  Argument createArgument(Bindings bindings, long randomSeed) {
    var variables = new Value[capturedSlots.length];
    Arrays.setAll(variables, index -> bindings.get(capturedSlots[index]));
    return new Argument(ListValue.of(variables), randomSeed);
  }

  Value computeValue(Argument argument, Value oldValue) {
    var bindings = new Bindings(slotCount, Witness.createPutRandomSource(argument.randomSeed()));
    for (int index = 0; index < capturedSlots.length; index++) {
      bindings.set(capturedSlots[index], argument.variables().get(index));
    }
    bindings.set(put.oldSlot(), oldValue);
    return put.value().evaluate(bindings);
  }

  /** Runs the function in the built-in store. */
  CallFuture<Change> startUpdate(WriteContext context, ListValue key, Argument argument) {
    A message = argumentFormat.createMessage(argument);
    CallFuture<R> future = context.getStore().updateAsync(table.getKey(key), function, message);
    return () -> changeFormat.readValue(future.join());
  }

  private Update<V, R> applyPut(Optional<V> currentRow, A message) {
    StoredRow oldRow = table.rowFormat.readValue(currentRow.orElseThrow());
    Value newValue = computeValue(argumentFormat.readValue(message), oldRow.value());
    StoredRow newRow = oldRow.withValue(newValue);
    return new Update<>(
        newRow.equals(oldRow) ? currentRow.orElseThrow() : table.rowFormat.createMessage(newRow),
        changeFormat.createMessage(new Change(oldRow, newValue)));
  }
}
