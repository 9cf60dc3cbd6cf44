package dev.pulsecache.checker;

import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.EvaluationException;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.Value;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A put that an in-doubt write may have applied at any time from {@code startNs} on.
 *
 * @param updates the alternatives for its new value
 * @param isRepeatable whether it may have been applied any number of times
 */
record PossiblePut(long startNs, Set<Update> updates, boolean isRepeatable) {

  /**
   * The new value as a function of the old one.
   *
   * @param inputs the values of the other variables of {@code expression}, by slot
   * @param isKnown whether {@code inputs} is complete and the expression is deterministic
   */
  record Update(
      Expression expression,
      int oldSlot,
      int slotCount,
      Map<Integer, Value> inputs,
      boolean readsOldValue,
      boolean isKnown) {

    /** Captures the inputs of {@code put} from {@code slots}, in which null means unknown. */
    static Update of(Step.Put put, Value[] slots) {
      Map<Integer, Value> inputs = new HashMap<>();
      boolean readsOldValue = false;
      boolean isKnown = !put.value().usesRandom();
      for (int slot : HandlerPlan.findFreeSlots(put.value()).stream().toArray()) {
        if (slot == put.oldSlot()) {
          readsOldValue = true;
        } else if (slots[slot] == null) {
          isKnown = false;
        } else {
          inputs.put(slot, slots[slot]);
        }
      }
      return new Update(put.value(), put.oldSlot(), slots.length, inputs, readsOldValue, isKnown);
    }

    /** Returns empty if the expression fails, in which case the store rejects the put. */
    Optional<Value> computeNewValue(Value oldValue) {
      var bindings = new Bindings(slotCount);
      inputs.forEach(bindings::set);
      bindings.set(oldSlot, oldValue);
      try {
        return Optional.of(expression.evaluate(bindings));
      } catch (EvaluationException e) {
        return Optional.empty();
      }
    }
  }
}
