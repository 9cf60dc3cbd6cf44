package dev.pulsecache.workload;

import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.List;

/** Runs handlers one step at a time on the calling thread, against a subclass's rows. */
public abstract class SequentialExecutor {
  protected abstract Value readRow(TableSpec table, ListValue key);

  /** Applies {@code put} with the variables in {@code slots}, and returns the old value. */
  protected abstract Value applyPut(Step.Put put, ListValue key, Value[] slots);

  /** Returns the next value of {@code random()}. */
  protected abstract long drawRandom();

  /** Runs the handler. Its own calls pass through this method too. */
  public Value callEndpoint(EndpointSpec endpoint, ListValue arguments) {
    var slots = new Value[endpoint.slotCount()];
    var bindings = new Bindings(slots, this::drawRandom);
    bindings.setArguments(arguments);
    runSteps(endpoint.steps(), slots, bindings);
    return endpoint.returns().evaluate(bindings);
  }

  private Value runSteps(List<Step> steps, Value[] slots, Bindings bindings) {
    for (Step step : steps) {
      Step.Loop loop = step.loop();
      if (!step.condition().evaluate(bindings).isTrue()) {
        step.streamSteps()
            .forEach(skipped -> setResult(skipped, slots, skipped.getSkippedResult()));
      } else if (loop == null) {
        setResult(step, slots, runAction(step.action(), slots, bindings));
      } else {
        ListValue elements = loop.source().evaluate(bindings).asList();
        var results = new Value[elements.size()];
        for (int index = 0; index < results.length; index++) {
          slots[loop.slot()] = elements.get(index);
          results[index] = runAction(step.action(), slots, bindings);
        }
        setResult(step, slots, ListValue.of(results));
      }
    }
    return Value.ZERO;
  }

  private Value runAction(Step.Action action, Value[] slots, Bindings bindings) {
    return switch (action) {
      case Step.Let let -> let.value().evaluate(bindings);
      case Step.Parallel parallel -> runSteps(parallel.steps(), slots, bindings);
      case Step.Get get -> readRow(get.table(), Expression.evaluateAll(get.key(), bindings));
      case Step.Put put -> applyPut(put, Expression.evaluateAll(put.key(), bindings), slots);
      case Step.Call call ->
          callEndpoint(call.endpoint(), Expression.evaluateAll(call.arguments(), bindings));
    };
  }

  private static void setResult(Step step, Value[] slots, Value result) {
    if (step.resultSlot() != Step.NO_SLOT) {
      slots[step.resultSlot()] = result;
    }
  }
}
