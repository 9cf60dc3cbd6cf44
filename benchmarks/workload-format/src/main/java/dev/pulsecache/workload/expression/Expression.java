package dev.pulsecache.workload.expression;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A compiled expression: a syntax tree in which parameters are constants and variables are slots.
 * Immutable. Evaluation throws {@link EvaluationException} where Python would raise an error.
 *
 * <p>{@code -x} is represented as {@code 0 - x}, {@code not x} as {@code 0 if x else 1}, and {@code
 * a < b < c} as {@code a < b and b < c}.
 */
public sealed interface Expression {
  /**
   * Compiles {@code text}.
   *
   * @throws IllegalArgumentException for a syntax error or a name that is not in {@code scope}
   */
  static Expression parse(String text, Scope scope) {
    return new ExpressionParser(text, scope).parseText();
  }

  Value evaluate(Bindings bindings);

  /** Evaluates to an integer, without boxing intermediate results where possible. */
  default long evaluateLong(Bindings bindings) {
    return evaluate(bindings).asLong();
  }

  /** Returns this node and all nodes beneath it. */
  default Stream<Expression> streamNodes() {
    Stream<Expression> children =
        switch (this) {
          case Constant _, Variable _, RandomDraw _ -> Stream.empty();
          case Binary node -> Stream.of(node.left, node.right);
          case And node -> Stream.of(node.left, node.right);
          case Or node -> Stream.of(node.left, node.right);
          case Conditional node -> Stream.of(node.condition, node.ifTrue, node.ifFalse);
          case ListLiteral node -> node.elements.stream();
          case Index node -> Stream.of(node.list, node.index);
          case Slice node ->
              Stream.of(node.list, node.start, node.end, node.step).filter(Objects::nonNull);
          case Comprehension node -> Stream.of(node.source, node.condition, node.element);
          case FunctionCall node -> node.arguments.stream();
        };
    return Stream.concat(Stream.of(this), children.flatMap(Expression::streamNodes));
  }

  default boolean usesRandom() {
    return streamNodes().anyMatch(RandomDraw.class::isInstance);
  }

  /** Evaluates {@code expressions} from left to right. */
  static ListValue evaluateAll(List<Expression> expressions, Bindings bindings) {
    var values = new Value[expressions.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = expressions.get(index).evaluate(bindings);
    }
    return ListValue.of(values);
  }

  /** A literal or a workload parameter. */
  record Constant(Value value) implements Expression {
    public static final Constant ZERO = new Constant(Value.ZERO);
    public static final Constant ONE = new Constant(Value.of(1));

    @Override
    public Value evaluate(Bindings bindings) {
      return value;
    }
  }

  /** An argument, step result or loop variable. */
  record Variable(String name, int slot) implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      return bindings.get(slot);
    }
  }

  /** {@code random()}. */
  record RandomDraw() implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      return Value.of(bindings.drawRandom());
    }
  }

  /** Arithmetic, list concatenation or a comparison. */
  record Binary(Operator operator, Expression left, Expression right) implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      return operator != Operator.ADD && operator.isArithmetic()
          ? Value.of(evaluateLong(bindings))
          : operator.apply(left.evaluate(bindings), right.evaluate(bindings));
    }

    @Override
    public long evaluateLong(Bindings bindings) {
      return operator.isArithmetic()
          ? operator.applyToIntegers(left.evaluateLong(bindings), right.evaluateLong(bindings))
          : evaluate(bindings).asLong();
    }
  }

  /** {@code left and right}: {@code left} if it is false, otherwise {@code right}. */
  record And(Expression left, Expression right) implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      Value first = left.evaluate(bindings);
      return first.isTrue() ? right.evaluate(bindings) : first;
    }
  }

  /** {@code left or right}: {@code left} if it is true, otherwise {@code right}. */
  record Or(Expression left, Expression right) implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      Value first = left.evaluate(bindings);
      return first.isTrue() ? first : right.evaluate(bindings);
    }
  }

  /** {@code ifTrue if condition else ifFalse}. */
  record Conditional(Expression condition, Expression ifTrue, Expression ifFalse)
      implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      return (condition.evaluate(bindings).isTrue() ? ifTrue : ifFalse).evaluate(bindings);
    }
  }

  /** {@code [a, b]}. */
  record ListLiteral(List<Expression> elements) implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      return evaluateAll(elements, bindings);
    }
  }

  /** {@code list[index]}; a negative index counts from the end. */
  record Index(Expression list, Expression index) implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      ListValue values = list.evaluate(bindings).asList();
      long offset = index.evaluateLong(bindings);
      if (offset < -values.size() || offset >= values.size()) {
        throw new EvaluationException(
            "index " + offset + " is out of range for a list of size " + values.size());
      }
      return values.get((int) (offset < 0 ? offset + values.size() : offset));
    }
  }

  /** {@code list[start:end:step]}; an omitted part is null. */
  record Slice(
      Expression list,
      @Nullable Expression start,
      @Nullable Expression end,
      @Nullable Expression step)
      implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      ListValue values = list.evaluate(bindings).asList();
      int size = values.size();
      long stride = step == null ? 1 : Math.clamp(step.evaluateLong(bindings), -size - 1, size + 1);
      if (stride == 0) {
        throw new EvaluationException("the step of a slice is 0");
      }
      boolean isAscending = stride > 0;
      int first = resolveBound(start, isAscending ? 0 : size - 1, size, isAscending, bindings);
      int limit = resolveBound(end, isAscending ? size : -1, size, isAscending, bindings);
      var selected = new Value[(int) Math.max(0, Math.ceilDiv((long) limit - first, stride))];
      Arrays.setAll(selected, index -> values.get((int) (first + index * stride)));
      return ListValue.of(selected);
    }

    private static int resolveBound(
        @Nullable Expression bound,
        int defaultIndex,
        int size,
        boolean isAscending,
        Bindings bindings) {
      if (bound == null) {
        return defaultIndex;
      }
      long index = bound.evaluateLong(bindings);
      int lowest = isAscending ? 0 : -1;
      return Math.clamp(index < 0 ? index + size : index, lowest, size + lowest);
    }
  }

  /** {@code [element for VARIABLE in source if condition]}; an omitted condition is 1. */
  record Comprehension(Expression element, int slot, Expression source, Expression condition)
      implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      ListValue values = source.evaluate(bindings).asList();
      var results = new Value[values.size()];
      int resultCount = 0;
      for (int index = 0; index < values.size(); index++) {
        bindings.set(slot, values.get(index));
        if (condition.evaluate(bindings).isTrue()) {
          results[resultCount++] = element.evaluate(bindings);
        }
      }
      return ListValue.of(
          resultCount == results.length ? results : Arrays.copyOf(results, resultCount));
    }
  }

  /** A call of a deterministic function. */
  record FunctionCall(Builtin function, List<Expression> arguments) implements Expression {
    @Override
    public Value evaluate(Bindings bindings) {
      return function == Builtin.HASH
          ? Value.of(evaluateLong(bindings))
          : function.apply(evaluateAll(arguments, bindings));
    }

    @Override
    public long evaluateLong(Bindings bindings) {
      if (function != Builtin.HASH) {
        return evaluate(bindings).asLong();
      }
      long hash = Builtin.HASH_SEED;
      for (int index = 0; index < arguments.size(); index++) {
        hash = Builtin.mixHash(hash, arguments.get(index).evaluate(bindings));
      }
      return hash;
    }
  }
}
