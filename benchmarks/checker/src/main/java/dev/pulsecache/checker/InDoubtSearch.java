package dev.pulsecache.checker;

import dev.pulsecache.checker.PossiblePut.Update;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Value;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds every put that a failed write can make, whenever after its start it reads its inputs. */
final class InDoubtSearch extends Search {
  private static final int MAX_FORK_COUNT = 5_000;

  /** The put at {@code index} of an execution, which can be applied at most once. */
  record Target(RowId row, int index) {}

  private final Map<Target, Set<Update>> updates = new HashMap<>();

  InDoubtSearch(Model model, Window window) {
    super(model, window, MAX_FORK_COUNT);
  }

  /** Returns the possible puts, or throws {@link UndecidedException}. */
  Map<Target, Set<Update>> findPuts(Invocation invocation) {
    evaluateHandler(invocation, Progress.START, Pattern.Wildcard.UNUSED);
    return updates;
  }

  @Override
  HandlerPlan.Goal selectGoal(Pattern pattern) {
    return pattern == Pattern.Wildcard.UNUSED
        ? HandlerPlan.Goal.PUTS
        : HandlerPlan.Goal.PUTS_AND_RESULT;
  }

  @Override
  List<StepOutcome> readAmbiguousRow(
      RowTimeline timeline, int first, int last, Progress progress, Pattern pattern) {
    if (last - first > MAX_FORK_COUNT) {
      throw new UndecidedException();
    }
    return listValues(timeline, first, last, progress, pattern);
  }

  @Override
  Progress accessVersion(RowTimeline timeline, int number, Progress progress) {
    return progress;
  }

  @Override
  List<StepOutcome> applyPut(
      Step.Put put, RowId row, Value[] slots, Progress progress, Pattern pattern) {
    updates
        .computeIfAbsent(new Target(row, progress.putCount()), _ -> new HashSet<>())
        .add(Update.of(put, slots));
    return readRow(row, progress.addPut(), pattern);
  }

  @Override
  long getDraw(int index) {
    throw new UndecidedException();
  }

  @Override
  void handleFailedExecution() {
    // Parallel branches of the dropped execution may still make puts.
    throw new UndecidedException();
  }
}
