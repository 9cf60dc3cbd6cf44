package dev.pulsecache.checker;

import dev.pulsecache.checker.Pattern.Wildcard;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.EvaluationException;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one handler run for every combination of its steps' outcomes, breadth first. Each
 * partial execution is a {@link Frame}; a step with several outcomes forks it.
 */
final class HandlerEvaluation {
  /** The results of a loop's iterations so far, last first. */
  private record LoopResult(Value value, @Nullable LoopResult previous) {}

  /** A mutable partial execution. */
  private final class Frame implements LongSupplier {
    final Value[] slots;
    final Bindings bindings;
    Progress progress;
    @Nullable LoopResult loopResult;

    Frame(Value[] slots, Progress progress, @Nullable LoopResult loopResult) {
      this.slots = slots;
      this.progress = progress;
      this.loopResult = loopResult;
      bindings = new Bindings(slots, this);
    }

    /** Gives the next value of {@code random()}. */
    @Override
    public long getAsLong() {
      progress = progress.withDrawCount(progress.drawCount() + 1);
      return Witness.toRandomValue(search.getDraw(progress.drawCount() - 1));
    }
  }

  private final Search search;
  private final EndpointSpec endpoint;
  private final HandlerPlan plan;
  private final Pattern resultPattern;

  HandlerEvaluation(Search search, EndpointSpec endpoint, HandlerPlan plan, Pattern resultPattern) {
    this.search = search;
    this.endpoint = endpoint;
    this.plan = plan;
    this.resultPattern = resultPattern == Wildcard.UNUSED ? Wildcard.ANY : resultPattern;
  }

  List<StepOutcome> evaluateHandler(ListValue arguments, Progress start) {
    var first = new Frame(new Value[endpoint.slotCount()], start.addRuns(1), null);
    first.bindings.setArguments(arguments);
    List<Frame> frames = List.of(first);
    for (Step step : endpoint.steps()) {
      frames = expandFrames(frames, (frame, output) -> evaluateStep(step, frame, output));
    }
    return StepOutcome.mergeEqual(expandFrames(frames, this::evaluateResult));
  }

  private <T> List<T> expandFrames(List<Frame> frames, BiConsumer<Frame, List<T>> expansion) {
    List<T> output = new ArrayList<>(frames.size());
    for (Frame frame : frames) {
      try {
        expansion.accept(frame, output);
      } catch (EvaluationException e) {
        search.handleFailedExecution();
      }
    }
    return output;
  }

  /** Like {@link #expandFrames}, for a parallel branch that starts at {@code fork}. */
  private List<Frame> expandBranch(
      List<Frame> frames, Frontier fork, BiConsumer<Frame, List<Frame>> branch) {
    return expandFrames(
        frames,
        (frame, output) -> {
          Frontier otherBranches = frame.progress.frontier();
          frame.progress = frame.progress.withFrontier(fork);
          int firstIndex = output.size();
          branch.accept(frame, output);
          for (int index = firstIndex; index < output.size(); index++) {
            output.get(index).progress = output.get(index).progress.joinFrontier(otherBranches);
          }
        });
  }

  private void evaluateResult(Frame frame, List<StepOutcome> output) {
    Value result = plan.needsResult() ? endpoint.returns().evaluate(frame.bindings) : Value.ZERO;
    if (resultPattern.matches(result)) {
      output.add(new StepOutcome(result, frame.progress));
    }
  }

  private void evaluateStep(Step step, Frame frame, List<Frame> output) {
    if (plan.isDead(step) || !step.condition().evaluate(frame.bindings).isTrue()) {
      skipStep(step, frame);
      output.add(frame);
      return;
    }
    Pattern pattern =
        plan.isResultUsed(step)
            ? resultPattern.deriveForSlot(endpoint.returns(), step.resultSlot(), frame.slots)
            : Wildcard.UNUSED;
    if (step.loop() == null) {
      evaluateAction(step, pattern, frame, output);
    } else {
      evaluateLoop(step, step.loop(), pattern, frame, output);
    }
  }

  private static void skipStep(Step step, Frame frame) {
    setResult(step, frame, step.getSkippedResult());
    if (step.action() instanceof Step.Parallel(List<Step> branches)) {
      branches.forEach(branch -> skipStep(branch, frame));
    }
  }

  private void evaluateLoop(
      Step step, Step.Loop loop, Pattern pattern, Frame start, List<Frame> output) {
    ListValue elements = loop.source().evaluate(start.bindings).asList();
    Frontier fork = start.progress.frontier();
    List<Frame> frames = List.of(start);
    for (int index = 0; index < elements.size(); index++) {
      Value element = elements.get(index);
      Pattern elementPattern = pattern.deriveForElement(index);
      BiConsumer<Frame, List<Frame>> iteration =
          (frame, successors) -> {
            frame.slots[loop.slot()] = element;
            evaluateAction(step, elementPattern, frame, successors);
          };
      frames =
          loop.isParallel()
              ? expandBranch(frames, fork, iteration)
              : expandFrames(frames, iteration);
    }
    for (Frame frame : frames) {
      if (step.resultSlot() != Step.NO_SLOT) {
        var results = new Value[elements.size()];
        for (int index = results.length - 1; frame.loopResult != null; index--) {
          results[index] = frame.loopResult.value;
          frame.loopResult = frame.loopResult.previous;
        }
        setResult(step, frame, ListValue.of(results));
      }
      output.add(frame);
    }
  }

  private void evaluateAction(Step step, Pattern pattern, Frame frame, List<Frame> output) {
    Bindings bindings = frame.bindings;
    List<StepOutcome> outcomes =
        switch (step.action()) {
          case Step.Let let ->
              List.of(new StepOutcome(let.value().evaluate(bindings), frame.progress));
          case Step.Get get ->
              search.readRow(
                  new RowId(get.table().index(), Expression.evaluateAll(get.key(), bindings)),
                  frame.progress,
                  pattern);
          case Step.Put put ->
              search.applyPut(
                  put,
                  new RowId(put.table().index(), Expression.evaluateAll(put.key(), bindings)),
                  frame.slots,
                  frame.progress,
                  pattern);
          case Step.Call call ->
              search.evaluateCall(
                  new Invocation(
                      call.endpoint(), Expression.evaluateAll(call.arguments(), bindings)),
                  frame.progress,
                  pattern);
          case Step.Parallel parallel -> {
            output.addAll(evaluateBranches(parallel.steps(), frame));
            yield List.of();
          }
        };
    for (int index = 0; index < outcomes.size(); index++) {
      Frame successor = frame;
      if (index < outcomes.size() - 1) {
        search.countFork();
        successor = new Frame(frame.slots.clone(), frame.progress, frame.loopResult);
      }
      StepOutcome outcome = outcomes.get(index);
      successor.progress = outcome.progress();
      if (step.loop() == null) {
        setResult(step, successor, outcome.value());
      } else if (step.resultSlot() != Step.NO_SLOT) {
        successor.loopResult = new LoopResult(outcome.value(), successor.loopResult);
      }
      output.add(successor);
    }
  }

  private List<Frame> evaluateBranches(List<Step> branches, Frame start) {
    Frontier fork = start.progress.frontier();
    List<Frame> frames = List.of(start);
    for (Step branch : branches) {
      frames = expandBranch(frames, fork, (frame, output) -> evaluateStep(branch, frame, output));
    }
    return frames;
  }

  private static void setResult(Step step, Frame frame, Value result) {
    if (step.resultSlot() != Step.NO_SLOT) {
      frame.slots[step.resultSlot()] = result;
    }
  }
}
