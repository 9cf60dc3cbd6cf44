package dev.pulsecache.checker;

import dev.pulsecache.workload.expression.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One possible result of a step or call, and the state after it. */
record StepOutcome(Value value, Progress progress) {
  private record Identity(Value value, int putCount, int drawCount) {}

  /** Merges the outcomes that have the same value and the same position in the witness. */
  static List<StepOutcome> mergeEqual(List<StepOutcome> outcomes) {
    if (outcomes.size() < 2) {
      return outcomes;
    }
    Map<Identity, StepOutcome> merged = LinkedHashMap.newLinkedHashMap(outcomes.size());
    for (StepOutcome outcome : outcomes) {
      merged.merge(
          new Identity(outcome.value, outcome.progress.putCount(), outcome.progress.drawCount()),
          outcome,
          (first, second) -> new StepOutcome(first.value, first.progress.meet(second.progress)));
    }
    return List.copyOf(merged.values());
  }
}
