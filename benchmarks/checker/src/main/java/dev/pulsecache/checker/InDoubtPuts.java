package dev.pulsecache.checker;

import dev.pulsecache.checker.PossiblePut.Update;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A superset of the puts that the failed writes of a run applied. Thread-safe. */
final class InDoubtPuts {
  private final Model model;
  private final Map<RowId, List<PossiblePut>> putsByRow = new HashMap<>();

  /** The puts of writes whose executions could not be enumerated; they can have any key. */
  private final Map<Integer, List<PossiblePut>> putsByTable = new HashMap<>();

  private final Map<EndpointSpec, Long> unboundedStartsNs = new HashMap<>();

  InDoubtPuts(Model model) {
    this.model = model;
  }

  void addWrite(Invocation invocation, Window window) {
    try {
      new InDoubtSearch(model, window)
          .findPuts(invocation)
          .forEach(
              (target, updates) ->
                  addPut(target.row(), new PossiblePut(window.startNs(), updates, false)));
    } catch (UndecidedException e) {
      addReachablePuts(invocation.endpoint(), window.startNs());
    }
  }

  synchronized List<PossiblePut> listPuts(RowId row) {
    return Stream.concat(
            putsByRow.getOrDefault(row, List.of()).stream(),
            putsByTable.getOrDefault(row.tableIndex(), List.of()).stream())
        .toList();
  }

  private synchronized void addPut(RowId row, PossiblePut put) {
    putsByRow.computeIfAbsent(row, _ -> new ArrayList<>()).add(put);
  }

  private synchronized void addReachablePuts(EndpointSpec endpoint, long startNs) {
    if (unboundedStartsNs.getOrDefault(endpoint, Long.MAX_VALUE) <= startNs) {
      return;
    }
    unboundedStartsNs.put(endpoint, startNs);
    for (Step step : endpoint.steps().stream().flatMap(Step::streamSteps).toList()) {
      if (step.action() instanceof Step.Call call) {
        addReachablePuts(call.endpoint(), startNs);
      } else if (step.action() instanceof Step.Put put) {
        Update update = Update.of(put, new Value[endpoint.slotCount()]);
        putsByTable
            .computeIfAbsent(put.table().index(), _ -> new ArrayList<>())
            .add(new PossiblePut(startNs, Set.of(update), true));
      }
    }
  }
}
