package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Builds the row timelines of a history, and checks durability and memory. Used once. */
final class ModelLoader {
  private record FailedWrite(Invocation invocation, Window window) {}

  private final Workload workload;
  private final ViolationLog violations;
  private final WorkerPool workers;
  private final Model model;
  private final Queue<FailedWrite> failedWrites = new ConcurrentLinkedQueue<>();

  ModelLoader(Workload workload, ResultMemo memo, ViolationLog violations, WorkerPool workers) {
    this.workload = workload;
    this.violations = violations;
    this.workers = workers;
    model = new Model(workload, memo);
  }

  Model loadModel(List<HistoryBlock> blocks) {
    workers.processAll(
        "loading the writes",
        blocks.stream().filter(block -> !block.block().hasOnlyReads()).toList(),
        this::loadBlock);
    model.finishLoading();
    fillGaps();
    model
        .getTimelines()
        .forEach(
            (row, timeline) -> {
              if (timeline.getContradiction() != null) {
                violations.addViolation(
                    Invariant.DURABILITY,
                    () -> model.formatRow(row) + ": " + timeline.getContradiction());
              }
            });
    return model;
  }

  private void loadBlock(HistoryBlock block) {
    for (Event event : block.readEvents()) {
      switch (event) {
        case Event.Reply reply -> {
          Window window = block.createWindow(reply);
          reply
              .witness()
              .puts()
              .forEach(put -> model.getOrCreateTimeline(put.row()).addPut(put, window));
        }
        case Event.InDoubtWrite write ->
            failedWrites.add(new FailedWrite(write.invocation(), block.createWindow(write)));
        case Event.LoggedPut logged ->
            model
                .getOrCreateTimeline(logged.put().row())
                .addLoggedPut(
                    logged.put(),
                    block.clock().toEarliestNs(logged.startNs()),
                    block.clock().toLatestNs(logged.endNs()));
        case Event.FinalRow row ->
            model.getOrCreateTimeline(row.row()).setFinalVersion(row.version(), row.value());
        case Event.MemorySample sample -> checkMemory(sample);
        case Event.OutOfMemory failure ->
            violations.addViolation(
                Invariant.MEMORY, () -> failure.processId() + " ran out of memory");
        case Event.QuiescentReply _ -> {}
      }
    }
  }

  private void checkMemory(Event.MemorySample sample) {
    if (sample.resultBytes() > workload.resultLimitBytes()
        || sample.dependencyBytes() > workload.dependencyLimitBytes()) {
      violations.addViolation(
          Invariant.MEMORY,
          () ->
              "%s exceeds the limit of %d result bytes or %d dependency bytes"
                  .formatted(sample, workload.resultLimitBytes(), workload.dependencyLimitBytes()));
    }
  }

  private void fillGaps() {
    List<Map.Entry<RowId, RowTimeline>> incompleteRows =
        model.getTimelines().entrySet().stream().filter(row -> row.getValue().hasGaps()).toList();
    if (incompleteRows.isEmpty()) {
      return;
    }
    var puts = new InDoubtPuts(model);
    workers.processAll(
        "evaluating the in-doubt writes",
        List.copyOf(failedWrites),
        write -> puts.addWrite(write.invocation, write.window));
    workers.processAll(
        "deriving their values",
        incompleteRows,
        row -> new GapSolver(row.getValue(), puts.listPuts(row.getKey())).fillGaps());
  }
}
