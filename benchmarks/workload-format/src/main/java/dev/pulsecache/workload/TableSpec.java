package dev.pulsecache.workload;

import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.List;

/**
 * A table. A key is a list with one value per name in {@code keyNames}.
 *
 * @param init the value of a row that was never written; the key's parts are its first slots
 * @param slotCount the size of the bindings that {@code init} needs
 */
public record TableSpec(
    int index,
    String name,
    String service,
    List<String> keyNames,
    Expression init,
    int slotCount,
    int valueBytes,
    KeySpace storedKeys) {

  public Value computeInitialValue(ListValue key) {
    var bindings = new Bindings(slotCount);
    bindings.setArguments(key);
    return init.evaluate(bindings);
  }

  /** Returns whether a row is one of {@code storedKeys}, and still as it was loaded. */
  public boolean isUnchangedStoredRow(ListValue key, long version, Value value) {
    return version == 0 && storedKeys.containsKey(key) && value.equals(computeInitialValue(key));
  }
}
