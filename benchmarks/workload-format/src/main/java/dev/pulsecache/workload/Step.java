package dev.pulsecache.workload;

import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of a handler.
 *
 * @param condition {@code when}, or the constant 1. It is evaluated once, before the loop.
 * @param loop {@code each}, {@code over} and {@code mode}, or null
 * @param resultSlot the slot of {@code as}, or {@link #NO_SLOT}
 */
public record Step(Action action, Expression condition, @Nullable Loop loop, int resultSlot) {
  public static final int NO_SLOT = -1;

  /** Repeats the action with each element of {@code source} in {@code slot}. */
  public record Loop(int slot, Expression source, boolean isParallel) {}

  /** What a step does. */
  public sealed interface Action {}

  /** Gives the value of a row. */
  public record Get(TableSpec table, List<Expression> key) implements Action {}

  /**
   * Replaces a row with {@code value}, which sees the previous value in {@code oldSlot}. Gives it.
   */
  public record Put(TableSpec table, List<Expression> key, Expression value, int oldSlot)
      implements Action {}

  /** Gives the callee's result. */
  public record Call(EndpointSpec endpoint, List<Expression> arguments) implements Action {}

  /** Gives {@code value}. */
  public record Let(Expression value) implements Action {}

  /**
   * Starts all steps and waits for all. It has no result. The results of its steps are visible
   * after it unless it has a loop. If it is skipped, so is each of its steps.
   */
  public record Parallel(List<Step> steps) implements Action {}

  /** Returns the result of this step when it is skipped. */
  public Value getSkippedResult() {
    return loop == null ? Value.ZERO : ListValue.EMPTY;
  }

  /** Returns this step and all steps nested in it. */
  public Stream<Step> streamSteps() {
    return action instanceof Parallel(List<Step> steps)
        ? Stream.concat(Stream.of(this), steps.stream().flatMap(Step::streamSteps))
        : Stream.of(this);
  }

  /** Returns the expressions of this step, without those of nested steps. */
  public Stream<Expression> streamExpressions() {
    Stream<Expression> operands =
        switch (action) {
          case Get get -> get.key().stream();
          case Put put -> Stream.concat(put.key().stream(), Stream.of(put.value()));
          case Call call -> call.arguments().stream();
          case Let let -> Stream.of(let.value());
          case Parallel _ -> Stream.empty();
        };
    return Stream.concat(
        loop == null ? Stream.of(condition) : Stream.of(condition, loop.source()), operands);
  }
}
