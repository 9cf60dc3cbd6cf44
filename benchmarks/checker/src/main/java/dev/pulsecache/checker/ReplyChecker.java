package dev.pulsecache.checker;

import dev.pulsecache.checker.ReplySearch.Ordering;
import dev.pulsecache.checker.history.Event;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides single replies: by a small exhaustive search, else by guessing snapshots, else by a large
 * exhaustive search, else by guessing the values that in-doubt puts wrote. Thread-safe.
 */
final class ReplyChecker {
  private static final int SMALL_FORK_COUNT = 2_000;
  private static final int SNAPSHOT_COUNT = 64;
  private static final int LARGE_FORK_COUNT = 500_000;
  private static final int LIKELY_FORK_COUNT = 100_000;

  /** After this many large searches have exceeded their budget, no more are started. */
  private static final int MAX_ABANDONED_COUNT = 500;

  enum Status {
    VALID,
    INVALID,
    UNDECIDED
  }

  /** The decision on one reply. {@code runCount} is 0 unless it is valid. */
  record Verdict(Status status, boolean isAmbiguous, long runCount) {}

  private static final Verdict UNDECIDED = new Verdict(Status.UNDECIDED, true, 0);

  private final Model model;
  private final AtomicInteger abandonedCount = new AtomicInteger();

  ReplyChecker(Model model) {
    this.model = model;
  }

  /** Decides a reply. Under {@link Ordering#STEPS}, adds what it proves to the timelines. */
  Verdict decideReply(Event.Reply reply, Window window, Ordering ordering) {
    var smallSearch = new ReplySearch(model, reply, window, ordering, SMALL_FORK_COUNT);
    Verdict verdict = runSearch(smallSearch, ordering == Ordering.STEPS);
    if (verdict.status != Status.UNDECIDED) {
      return verdict;
    }
    for (int attemptIndex = 0; attemptIndex < SNAPSHOT_COUNT; attemptIndex++) {
      verdict = runSearch(new SnapshotSearch(model, reply, window, ordering, attemptIndex), false);
      if (verdict.status == Status.VALID) {
        return verdict;
      }
    }
    if (smallSearch.hasExceededBudget() && abandonedCount.get() < MAX_ABANDONED_COUNT) {
      var largeSearch = new ReplySearch(model, reply, window, ordering, LARGE_FORK_COUNT);
      verdict = runSearch(largeSearch, ordering == Ordering.STEPS);
      if (verdict.status != Status.UNDECIDED) {
        return verdict;
      }
      if (largeSearch.hasExceededBudget()) {
        abandonedCount.incrementAndGet();
      }
    }
    return tryLikelyValues(reply, window, ordering);
  }

  private Verdict tryLikelyValues(Event.Reply reply, Window window, Ordering ordering) {
    for (int valueCount = 1; ; valueCount *= 4) {
      var search =
          new LikelyReplySearch(model, reply, window, ordering, LIKELY_FORK_COUNT, valueCount);
      Verdict verdict = runSearch(search, false);
      if (verdict.status == Status.VALID) {
        return verdict;
      }
      if (search.hasExceededBudget() || !search.hasOmittedValues()) {
        return UNDECIDED;
      }
    }
  }

  /**
   * Returns the handler runs of a fresh execution with any result, or 0 if none fits the witness.
   */
  long estimateRunCount(Event.Reply reply, Window window) {
    try {
      return new SnapshotSearch(model, reply, window, Ordering.NONE, 0)
          .evaluateHandler(reply.invocation(), Progress.START, Pattern.Wildcard.ANY).stream()
              .mapToLong(outcome -> outcome.progress().runCount())
              .min()
              .orElse(0);
    } catch (UndecidedException e) {
      return 0;
    }
  }

  private Verdict runSearch(ReplySearch search, boolean publishesConclusions) {
    Progress execution;
    try {
      execution = search.findExecution();
    } catch (UndecidedException e) {
      return UNDECIDED;
    }
    if (execution == null) {
      return new Verdict(Status.INVALID, search.hasReadAmbiguousRow(), 0);
    }
    if (publishesConclusions) {
      search.publishPrerequisites();
      execution
          .frontier()
          .forEachVersion(
              (rowId, version) ->
                  model.getTimeline(rowId).addObservation(version, search.window.endNs()));
    }
    return new Verdict(Status.VALID, search.hasReadAmbiguousRow(), execution.runCount());
  }
}
