package dev.pulsecache.checker;

import dev.pulsecache.checker.ReplyChecker.Status;
import dev.pulsecache.checker.ReplyChecker.Verdict;
import dev.pulsecache.checker.ReplySearch.Ordering;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.HistoryReader;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Checks the recorded histories of one run.
 *
 * <ol>
 *   <li>The witnesses of the writes and the final rows give each row's timeline.
 *   <li>The first pass searches for a cache-free execution of every reply. A version that all its
 *       executions read was committed before the reply was received.
 *   <li>The second pass repeats the search for the replies that had a choice of versions, under
 *       those tighter bounds, which checks the order between requests.
 * </ol>
 *
 * <p>Every approximation admits more executions, so a reported violation is a real one.
 */
public final class HistoryChecker {
  /** The history of one generator, with the bounds of its clock. */
  public record Source(Path file, ClockBounds clock) {}

  private final ViolationLog violations;
  private final ReplyChecker replyChecker;
  private final LongAdder replyCount = new LongAdder();
  private final LongAdder ambiguousCount = new LongAdder();
  private final Map<Integer, LongAdder> runCounts = new ConcurrentHashMap<>();
  private final Queue<long[]> draws = new ConcurrentLinkedQueue<>();

  private HistoryChecker(Model model, ViolationLog violations) {
    this.violations = violations;
    replyChecker = new ReplyChecker(model);
  }

  /** Checks a run with one generator. The run must have started with an empty store. */
  public static CheckReport checkHistory(Workload workload, Path file, int threadCount)
      throws IOException {
    return checkHistories(
        workload, List.of(new Source(file, ClockBounds.EXACT)), threadCount, _ -> {});
  }

  /** Checks a run, given the histories of all its generators. */
  public static CheckReport checkHistories(
      Workload workload, List<Source> sources, int threadCount, Consumer<String> progressLog)
      throws IOException {
    List<HistoryReader> readers = new ArrayList<>();
    try {
      List<HistoryBlock> blocks = new ArrayList<>();
      for (Source source : sources) {
        readers.add(new HistoryReader(source.file, workload));
        List<HistoryReader.Block> fileBlocks = readers.getLast().listBlocks();
        for (int index = 0; index < fileBlocks.size(); index++) {
          blocks.add(
              new HistoryBlock(
                  readers.getLast(),
                  fileBlocks.get(index),
                  readers.size() - 1,
                  source.clock,
                  (double) index / fileBlocks.size(),
                  new BitSet()));
        }
      }
      blocks.sort(Comparator.comparingDouble(HistoryBlock::position));
      return checkBlocks(workload, blocks, new WorkerPool(threadCount, progressLog));
    } finally {
      for (HistoryReader reader : readers) {
        reader.close();
      }
    }
  }

  private static CheckReport checkBlocks(
      Workload workload, List<HistoryBlock> blocks, WorkerPool workers) {
    var violations = new ViolationLog();
    var memo = new ResultMemo(blocks.stream().mapToLong(block -> block.block().sizeBytes()).sum());
    Model model = new ModelLoader(workload, memo, violations, workers).loadModel(blocks);
    var checker = new HistoryChecker(model, violations);
    workers.processAll("checking the replies", blocks, checker::checkReplies);
    model.getTimelines().values().forEach(RowTimeline::applyObservations);
    workers.processAll(
        "checking the order between replies",
        blocks.stream().filter(block -> !block.ambiguousIndexes().isEmpty()).toList(),
        checker::recheckAmbiguousReplies);
    checker.checkDrawsAreUnique();
    return checker.createReport();
  }

  private void checkReplies(HistoryBlock block) {
    LongStream.Builder blockDraws = LongStream.builder();
    List<Event> events = block.readEvents();
    for (int index = 0; index < events.size(); index++) {
      if (events.get(index) instanceof Event.QuiescentReply) {
        block.ambiguousIndexes().set(index);
      } else if (events.get(index) instanceof Event.Reply reply) {
        reply.witness().draws().forEach(blockDraws::add);
        block.ambiguousIndexes().set(index, checkReply(reply, block.createWindow(reply)));
      }
    }
    draws.add(blockDraws.build().toArray());
  }

  /** Returns whether the second pass must decide the reply. */
  private boolean checkReply(Event.Reply reply, Window window) {
    Verdict verdict = replyChecker.decideReply(reply, window, Ordering.STEPS);
    replyCount.increment();
    if (verdict.isAmbiguous()) {
      ambiguousCount.increment();
    }
    runCounts
        .computeIfAbsent((int) TimeUnit.NANOSECONDS.toSeconds(reply.sentNs()), _ -> new LongAdder())
        .add(
            verdict.status() == Status.VALID
                ? verdict.runCount()
                : replyChecker.estimateRunCount(reply, window));
    if (verdict.status() != Status.INVALID) {
      return verdict.isAmbiguous();
    }
    boolean isStale =
        replyChecker.decideReply(reply, window, Ordering.NONE).status() == Status.INVALID;
    reportReply(isStale ? Invariant.FRESHNESS : Invariant.STEP_ORDER, reply, window);
    return false;
  }

  private void recheckAmbiguousReplies(HistoryBlock block) {
    List<Event> events = block.readEvents();
    for (int index : block.ambiguousIndexes().stream().toArray()) {
      if (events.get(index) instanceof Event.QuiescentReply(Event.Reply reply)) {
        recheckReply(Invariant.QUIESCENCE, reply, block.createWindow(reply));
      } else if (events.get(index) instanceof Event.Reply reply) {
        recheckReply(Invariant.STEP_ORDER, reply, block.createWindow(reply));
      }
    }
  }

  private void recheckReply(Invariant invariant, Event.Reply reply, Window window) {
    switch (replyChecker.decideReply(reply, window, Ordering.CAUSAL).status()) {
      case INVALID -> reportReply(invariant, reply, window);
      case UNDECIDED -> violations.addUndecidedReply(() -> describeReply(reply, window));
      case VALID -> {}
    }
  }

  private void reportReply(Invariant invariant, Event.Reply reply, Window window) {
    violations.addViolation(invariant, () -> describeReply(reply, window));
  }

  private static String describeReply(Event.Reply reply, Window window) {
    return "%s returned %s (generator %d, sent at %.6f s, received at %.6f s)"
        .formatted(
            reply.invocation(),
            reply.result(),
            window.generatorIndex(),
            reply.sentNs() / 1e9,
            reply.receivedNs() / 1e9);
  }

  private void checkDrawsAreUnique() {
    long[] sorted = draws.stream().flatMapToLong(Arrays::stream).sorted().toArray();
    for (int index = 1; index < sorted.length; index++) {
      long draw = sorted[index];
      if (draw == sorted[index - 1]) {
        violations.addViolation(
            Invariant.NONDETERMINISM, () -> "two calls returned the same random draw " + draw);
      }
    }
  }

  private CheckReport createReport() {
    Map<Integer, Long> runsPerSecond = new TreeMap<>();
    runCounts.forEach((second, count) -> runsPerSecond.put(second, count.sum()));
    return new CheckReport(
        replyCount.sum(),
        Math.max(0, replyCount.sum() - violations.getUndecidedCount()),
        ambiguousCount.sum(),
        violations.getCounts(),
        violations.getExamples(),
        violations.getUndecidedExamples(),
        runsPerSecond);
  }
}
