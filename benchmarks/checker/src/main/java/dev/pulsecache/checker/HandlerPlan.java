package dev.pulsecache.checker;

import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Expression;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** A liveness analysis of one handler: the steps to evaluate and the results that they use. */
final class HandlerPlan {
  /** What an evaluation of the handler must produce. */
  enum Goal {
    /** Every step, so that handler runs and draws are counted. */
    ALL_STEPS,
    PUTS_AND_RESULT,
    PUTS
  }

  private final Goal goal;
  private final BitSet liveSlots = new BitSet();
  private final Set<Step> deadSteps = Collections.newSetFromMap(new IdentityHashMap<>());

  HandlerPlan(EndpointSpec endpoint, Goal goal) {
    this.goal = goal;
    if (needsResult()) {
      liveSlots.or(findFreeSlots(endpoint.returns()));
    }
    analyzeSteps(endpoint.steps());
  }

  /** Returns the slots that {@code expression} reads and does not bind itself. */
  static BitSet findFreeSlots(Expression expression) {
    var slots = new BitSet();
    // In reverse preorder a comprehension follows every use of its variable.
    for (Expression node : expression.streamNodes().toList().reversed()) {
      if (node instanceof Expression.Variable variable) {
        slots.set(variable.slot());
      } else if (node instanceof Expression.Comprehension comprehension) {
        slots.clear(comprehension.slot());
      }
    }
    return slots;
  }

  boolean needsResult() {
    return goal != Goal.PUTS;
  }

  boolean isDead(Step step) {
    return goal != Goal.ALL_STEPS && deadSteps.contains(step);
  }

  boolean isResultUsed(Step step) {
    return step.resultSlot() != Step.NO_SLOT && liveSlots.get(step.resultSlot());
  }

  /** Returns whether any of {@code steps} is live. */
  private boolean analyzeSteps(List<Step> steps) {
    boolean hasLiveStep = false;
    for (Step step : steps.reversed()) {
      boolean hasEffect =
          switch (step.action()) {
            case Step.Put _ -> true;
            case Step.Call call -> call.endpoint().isWrite();
            case Step.Parallel parallel -> analyzeSteps(parallel.steps());
            case Step.Get _, Step.Let _ -> false;
          };
      if (hasEffect || isResultUsed(step) || goal == Goal.ALL_STEPS) {
        hasLiveStep = true;
        step.streamExpressions().forEach(expression -> liveSlots.or(findFreeSlots(expression)));
      } else {
        deadSteps.add(step);
      }
    }
    return hasLiveStep;
  }
}
