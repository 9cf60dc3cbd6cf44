package dev.pulsecache.bench.service;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.Step;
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
final class PutFunction {
  /** What the store needs to evaluate the value. */
  record Argument(ListValue variables, long randomSeed) {}

  /** What the put did. */
  record Change(StoredRow oldRow, Value newValue) {}

  private static final Codec<Argument> ARGUMENT_CODEC =
      new BinaryCodec<>(
          0,
          (argument, output) -> {
            output.writeValue(argument.variables());
            output.writeLong(argument.randomSeed());
          },
          input -> new Argument(input.readValue().asList(), input.readLong()));

  private static final Codec<Change> CHANGE_CODEC =
      new BinaryCodec<>(
          0,
          (change, output) -> {
            change.oldRow().writeTo(output);
            output.writeValue(change.newValue());
          },
          input -> new Change(StoredRow.readFrom(input), input.readValue()));

  final UpdateFunction<StoredRow, Argument, Change> function;
  final boolean usesRandom;

  private final Step.Put put;
  private final int slotCount;
  private final int[] capturedSlots;

  PutFunction(String name, Step.Put put, Table<StoredRow> table, int slotCount) {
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
    function = new UpdateFunction<>(name, table, ARGUMENT_CODEC, CHANGE_CODEC, this::applyPut);
  }

  Argument createArgument(Bindings bindings, long randomSeed) {
    var variables = new Value[capturedSlots.length];
    Arrays.setAll(variables, index -> bindings.get(capturedSlots[index]));
    return new Argument(ListValue.of(variables), randomSeed);
  }

  private Update<StoredRow, Change> applyPut(Optional<StoredRow> currentRow, Argument argument) {
    StoredRow oldRow = currentRow.orElseThrow();
    var bindings = new Bindings(slotCount, Witness.createPutRandomSource(argument.randomSeed()));
    for (int index = 0; index < capturedSlots.length; index++) {
      bindings.set(capturedSlots[index], argument.variables().get(index));
    }
    bindings.set(put.oldSlot(), oldRow.value());
    Value newValue = put.value().evaluate(bindings);
    StoredRow newRow =
        newValue.equals(oldRow.value()) ? oldRow : new StoredRow(oldRow.version() + 1, newValue);
    return new Update<>(newRow, new Change(oldRow, newValue));
  }
}
