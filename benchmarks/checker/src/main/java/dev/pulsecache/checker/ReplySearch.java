package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.EvaluationException;
import dev.pulsecache.workload.expression.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Searches for an execution that gives a recorded reply and its witness. */
class ReplySearch extends Search {
  /** The constraints that an execution must satisfy; each includes the previous one. */
  enum Ordering {
    /** Each version is current at some time in the request's window. */
    NONE,
    /** Those times follow the order of the steps. */
    STEPS,
    /** The reader of a version also follows the steps that preceded its put. */
    CAUSAL
  }

  private final Event.Reply reply;
  private final Ordering ordering;
  private final Map<Version, Frontier> prerequisites = new HashMap<>();

  ReplySearch(Model model, Event.Reply reply, Window window, Ordering ordering, long maxForkCount) {
    super(model, window, maxForkCount);
    this.reply = reply;
    this.ordering = ordering;
  }

  /**
   * Returns what all matching executions have in common, or null if there is none.
   *
   * @throws UndecidedException if the search is incomplete
   */
  final @Nullable Progress findExecution() {
    for (StepOutcome outcome :
        evaluateHandler(reply.invocation(), Progress.START, Pattern.of(reply.result()))) {
      Progress progress = outcome.progress();
      if (progress.putCount() == reply.witness().puts().size()
          && progress.drawCount() == reply.witness().draws().size()) {
        return progress;
      }
    }
    return null;
  }

  @Override
  final HandlerPlan.Goal selectGoal(Pattern pattern) {
    return HandlerPlan.Goal.ALL_STEPS;
  }

  @Override
  List<StepOutcome> readAmbiguousRow(
      RowTimeline timeline, int first, int last, Progress progress, Pattern pattern) {
    return listValues(
        timeline, Math.max(first, findMinVersion(timeline, progress)), last, progress, pattern);
  }

  /** Returns the first version that a step can access after {@code progress}. */
  static int findMinVersion(RowTimeline timeline, Progress progress) {
    Frontier frontier = progress.frontier();
    return Math.max(
        frontier.getMinVersion(timeline.getId()), timeline.findFirstVersion(frontier.getTimeNs()));
  }

  @Override
  final Progress accessVersion(RowTimeline timeline, int number, Progress progress) {
    if (ordering == Ordering.NONE) {
      return progress;
    }
    Version version = timeline.getVersion(number);
    Frontier access = Frontier.of(version.earliestCommitNs, timeline.getId(), number);
    return progress.joinFrontier(
        ordering == Ordering.CAUSAL ? access.join(version.prerequisites) : access);
  }

  @Override
  final List<StepOutcome> applyPut(
      Step.Put put, RowId row, Value[] slots, Progress progress, Pattern pattern) {
    List<Witness.Put> puts = reply.witness().puts();
    if (progress.putCount() == puts.size() || !puts.get(progress.putCount()).row().equals(row)) {
      return List.of();
    }
    Witness.Put witness = puts.get(progress.putCount());
    RowTimeline timeline = Objects.requireNonNull(model.findTimeline(row));
    int first =
        timeline.skipOverwrittenVersions(timeline.findFirstVersion(window.startNs()), window);
    if (witness.oldVersion() < Math.max(first, findMinVersion(timeline, progress))) {
      return List.of();
    }
    int drawCount = progress.drawCount();
    boolean usesRandom =
        !reply.invocation().endpoint().isDeterministic() && put.value().usesRandom();
    long draw = usesRandom ? getDraw(drawCount++) : 0;
    slots[put.oldSlot()] = witness.oldValue();
    if (!put.value()
        .evaluate(new Bindings(slots, Witness.createPutRandomSource(draw)))
        .equals(witness.newValue())) {
      return List.of();
    }
    int number = (int) witness.getNewVersion();
    if (witness.changesValue()) {
      prerequisites.merge(timeline.getVersion(number), progress.frontier(), Frontier::meet);
    }
    return selectMatch(
        witness.oldValue(),
        accessVersion(timeline, number, progress.addPut().withDrawCount(drawCount)),
        pattern);
  }

  /** Stores in each version that the request wrote what preceded its put in every execution. */
  final void publishPrerequisites() {
    prerequisites.forEach((version, frontier) -> version.prerequisites = frontier);
  }

  @Override
  final long getDraw(int index) {
    if (index >= reply.witness().draws().size()) {
      throw new EvaluationException("the witness has no draw at index " + index);
    }
    return reply.witness().draws().get(index);
  }

  @Override
  final void handleFailedExecution() {
    // The request succeeded, so it took another execution.
  }
}
