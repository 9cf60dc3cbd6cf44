package dev.pulsecache.checker;

import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The state that all searches of one check share. Thread-safe within a phase of the check. */
final class Model {
  private final Workload workload;
  private final Map<RowId, RowTimeline> timelines = new ConcurrentHashMap<>();
  private final List<RowTimeline> timelinesById = new ArrayList<>();
  private final ResultMemo memo;
  private final List<List<HandlerPlan>> plans;

  Model(Workload workload, ResultMemo memo) {
    this.memo = memo;
    this.workload = workload;
    plans =
        Arrays.stream(HandlerPlan.Goal.values())
            .map(
                goal ->
                    workload.endpoints().stream()
                        .map(endpoint -> new HandlerPlan(endpoint, goal))
                        .toList())
            .toList();
  }

  RowTimeline getOrCreateTimeline(RowId row) {
    return timelines.computeIfAbsent(row, _ -> new RowTimeline(computeInitialValue(row)));
  }

  void finishLoading() {
    for (RowTimeline timeline : timelines.values()) {
      timeline.finishLoading(timelinesById.size());
      timelinesById.add(timeline);
    }
  }

  /**
   * Returns the timeline of {@code row}, or null if it was never written.
   *
   * @throws UndecidedException if the row violates durability
   */
  @Nullable RowTimeline findTimeline(RowId row) {
    RowTimeline timeline = timelines.get(row);
    if (timeline != null && timeline.getContradiction() != null) {
      throw new UndecidedException();
    }
    return timeline;
  }

  RowTimeline getTimeline(int id) {
    return timelinesById.get(id);
  }

  Map<RowId, RowTimeline> getTimelines() {
    return timelines;
  }

  Value computeInitialValue(RowId row) {
    return workload.tables().get(row.tableIndex()).computeInitialValue(row.key());
  }

  String formatRow(RowId row) {
    return workload.tables().get(row.tableIndex()).name() + row.key();
  }

  ResultMemo getMemo() {
    return memo;
  }

  @SuppressWarnings("EnumOrdinal")
  HandlerPlan getPlan(EndpointSpec endpoint, HandlerPlan.Goal goal) {
    return plans.get(goal.ordinal()).get(endpoint.index());
  }
}
