package dev.pulsecache.checker;

import dev.pulsecache.checker.Pattern.Wildcard;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Enumerates the cache-free executions of one request. Used once, by one thread.
 *
 * <p>A row is <em>ambiguous</em> if more than one of its versions can be current in the request's
 * window. A deterministic read without an ambiguous row has one outcome, which is memoized for all
 * requests. Otherwise a call has one outcome per distinct result, so values that a handler maps to
 * the same result do not multiply the work of its callers.
 */
abstract class Search {
  private record AmbiguousCall(Invocation invocation, Frontier frontier, Pattern pattern) {}

  final Model model;
  final Window window;
  private final Map<AmbiguousCall, List<StepOutcome>> ambiguousCalls = new HashMap<>();
  private long remainingForkCount;

  // The open interval in which every row that the current call has read has one possible version.
  private long stableAfterNs = Long.MIN_VALUE;
  private long stableBeforeNs = Long.MAX_VALUE;

  Search(Model model, Window window, long maxForkCount) {
    this.model = model;
    this.window = window;
    remainingForkCount = maxForkCount;
  }

  /** Returns what to evaluate of a handler whose result must match {@code pattern}. */
  abstract HandlerPlan.Goal selectGoal(Pattern pattern);

  /** Returns the outcomes of reading one of the versions {@code first} to {@code last}. */
  abstract List<StepOutcome> readAmbiguousRow(
      RowTimeline timeline, int first, int last, Progress progress, Pattern pattern);

  /** Returns the state after an access to version {@code number}. */
  abstract Progress accessVersion(RowTimeline timeline, int number, Progress progress);

  /** Returns the possible old values of a put whose variables are in {@code slots}. */
  abstract List<StepOutcome> applyPut(
      Step.Put put, RowId row, Value[] slots, Progress progress, Pattern pattern);

  abstract long getDraw(int index);

  /** Called when an expression fails in one execution, which is then dropped. */
  abstract void handleFailedExecution();

  final void countFork() {
    if (--remainingForkCount < 0) {
      throw new UndecidedException();
    }
  }

  final boolean hasExceededBudget() {
    return remainingForkCount < 0;
  }

  final boolean hasReadAmbiguousRow() {
    return stableAfterNs == Long.MAX_VALUE;
  }

  final List<StepOutcome> evaluateCall(Invocation invocation, Progress progress, Pattern pattern) {
    EndpointSpec endpoint = invocation.endpoint();
    List<StepOutcome> outcomes =
        endpoint.isWrite() || !endpoint.isDeterministic()
            ? evaluateHandler(invocation, progress, pattern)
            : evaluateDeterministicRead(invocation, progress, pattern);
    return pattern == Wildcard.UNUSED && outcomes.size() > 1
        ? StepOutcome.mergeEqual(
            outcomes.stream()
                .map(outcome -> new StepOutcome(Value.ZERO, outcome.progress()))
                .toList())
        : outcomes;
  }

  final List<StepOutcome> evaluateHandler(
      Invocation invocation, Progress progress, Pattern pattern) {
    EndpointSpec endpoint = invocation.endpoint();
    return new HandlerEvaluation(
            this, endpoint, model.getPlan(endpoint, selectGoal(pattern)), pattern)
        .evaluateHandler(invocation.arguments(), progress);
  }

  private List<StepOutcome> evaluateDeterministicRead(
      Invocation invocation, Progress progress, Pattern pattern) {
    ResultMemo.Entry entry = model.getMemo().findEntry(invocation, window);
    if (entry != null) {
      narrowStableInterval(entry.afterNs(), entry.beforeNs());
      return selectMatch(entry.value(), progress.addRuns(entry.runCount()), pattern);
    }
    var call = new AmbiguousCall(invocation, progress.frontier(), pattern);
    List<StepOutcome> relativeOutcomes = ambiguousCalls.isEmpty() ? null : ambiguousCalls.get(call);
    if (relativeOutcomes == null) {
      relativeOutcomes = evaluateAndMemoize(call);
    } else {
      markAmbiguous();
    }
    List<StepOutcome> outcomes = new ArrayList<>(relativeOutcomes.size());
    for (StepOutcome outcome : relativeOutcomes) {
      Progress relative = outcome.progress();
      outcomes.add(
          new StepOutcome(
              outcome.value(),
              progress.withFrontier(relative.frontier()).addRuns(relative.runCount())));
    }
    return outcomes;
  }

  private List<StepOutcome> evaluateAndMemoize(AmbiguousCall call) {
    long callerAfterNs = stableAfterNs;
    long callerBeforeNs = stableBeforeNs;
    stableAfterNs = Long.MIN_VALUE;
    stableBeforeNs = Long.MAX_VALUE;
    List<StepOutcome> outcomes =
        evaluateHandler(call.invocation, Progress.START.withFrontier(call.frontier), call.pattern);
    if (hasReadAmbiguousRow()) {
      ambiguousCalls.put(call, outcomes);
    } else if (!outcomes.isEmpty() && selectGoal(call.pattern) == HandlerPlan.Goal.ALL_STEPS) {
      StepOutcome outcome = outcomes.getFirst();
      model
          .getMemo()
          .addEntry(
              call.invocation,
              new ResultMemo.Entry(
                  outcome.value(), outcome.progress().runCount(), stableAfterNs, stableBeforeNs));
    }
    narrowStableInterval(callerAfterNs, callerBeforeNs);
    return outcomes;
  }

  final List<StepOutcome> readRow(RowId row, Progress progress, Pattern pattern) {
    RowTimeline timeline = model.findTimeline(row);
    if (timeline == null) {
      return selectMatch(model.computeInitialValue(row), progress, pattern);
    }
    if (pattern == Wildcard.UNUSED) {
      return List.of(new StepOutcome(Value.ZERO, progress));
    }
    int first = timeline.findFirstVersion(window.startNs());
    Version version = timeline.getVersion(first);
    long nextCommitNs =
        first < timeline.getLastNumber()
            ? timeline.getVersion(first + 1).earliestCommitNs
            : Long.MAX_VALUE;
    if (window.endNs() < nextCommitNs && version.candidates.size() == 1) {
      narrowStableInterval(version.latestCommitNs, nextCommitNs);
      return selectMatch(version.candidates.getFirst(), progress, pattern);
    }
    markAmbiguous();
    return readAmbiguousRow(
        timeline,
        timeline.skipOverwrittenVersions(first, window),
        timeline.findLastVersion(window.endNs()),
        progress,
        pattern);
  }

  /** Returns an outcome for each matching value of the versions {@code first} to {@code last}. */
  final List<StepOutcome> listValues(
      RowTimeline timeline, int first, int last, Progress progress, Pattern pattern) {
    List<StepOutcome> outcomes = new ArrayList<>();
    // Of the versions with one value, the first constrains later steps least.
    for (int number = first;
        number <= last && (outcomes.isEmpty() || !pattern.isExact());
        number++) {
      for (Value candidate : listCandidates(timeline.getVersion(number))) {
        if (pattern.matches(candidate)) {
          outcomes.add(new StepOutcome(candidate, accessVersion(timeline, number, progress)));
        }
      }
    }
    return StepOutcome.mergeEqual(outcomes);
  }

  /** Returns the values to try for {@code version}. */
  List<Value> listCandidates(Version version) {
    if (version.candidates.isEmpty()) {
      throw new UndecidedException();
    }
    return version.candidates;
  }

  static List<StepOutcome> selectMatch(Value value, Progress progress, Pattern pattern) {
    return pattern.matches(value) ? List.of(new StepOutcome(value, progress)) : List.of();
  }

  private void markAmbiguous() {
    stableAfterNs = Long.MAX_VALUE;
  }

  private void narrowStableInterval(long afterNs, long beforeNs) {
    stableAfterNs = Math.max(stableAfterNs, afterNs);
    stableBeforeNs = Math.min(stableBeforeNs, beforeNs);
  }
}
