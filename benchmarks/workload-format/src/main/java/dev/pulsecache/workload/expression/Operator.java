package dev.pulsecache.workload.expression;

/** A binary operator that evaluates both operands. */
public enum Operator {
  ADD("+"),
  SUBTRACT("-"),
  MULTIPLY("*"),
  FLOOR_DIVIDE("//"),
  MODULO("%"),
  EQUAL("=="),
  NOT_EQUAL("!="),
  LESS("<"),
  LESS_OR_EQUAL("<="),
  GREATER(">"),
  GREATER_OR_EQUAL(">="),
  IN("in"),
  NOT_IN("not in");

  final String symbol;

  Operator(String symbol) {
    this.symbol = symbol;
  }

  /** Applies this operator with Python's semantics. */
  public Value apply(Value left, Value right) {
    if (left instanceof IntegerValue(long first) && right instanceof IntegerValue(long second)) {
      return Value.of(applyToIntegers(first, second));
    }
    return switch (this) {
      case ADD -> left.asList().concat(right.asList());
      case SUBTRACT, MULTIPLY, FLOOR_DIVIDE, MODULO ->
          throw new EvaluationException("operator " + symbol + " needs integers, found a list");
      case EQUAL, NOT_EQUAL -> Value.of(applyToIntegers(left.equals(right) ? 0 : 1, 0));
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          Value.of(applyToIntegers(left.compareTo(right), 0));
      case IN, NOT_IN ->
          Value.of(right.asList().getElements().contains(left) == (this == IN) ? 1 : 0);
    };
  }

  /** Returns whether an integer result implies integer operands. */
  boolean isArithmetic() {
    return compareTo(MODULO) <= 0;
  }

  long applyToIntegers(long left, long right) {
    try {
      return switch (this) {
        case ADD -> Math.addExact(left, right);
        case SUBTRACT -> Math.subtractExact(left, right);
        case MULTIPLY -> Math.multiplyExact(left, right);
        case FLOOR_DIVIDE -> Math.floorDivExact(left, right);
        case MODULO -> Math.floorMod(left, right);
        case EQUAL -> left == right ? 1 : 0;
        case NOT_EQUAL -> left != right ? 1 : 0;
        case LESS -> left < right ? 1 : 0;
        case LESS_OR_EQUAL -> left <= right ? 1 : 0;
        case GREATER -> left > right ? 1 : 0;
        case GREATER_OR_EQUAL -> left >= right ? 1 : 0;
        case IN, NOT_IN ->
            throw new EvaluationException("operator " + symbol + " needs a list, found " + right);
      };
    } catch (ArithmeticException e) {
      throw new EvaluationException(left + " " + symbol + " " + right + ": " + e.getMessage());
    }
  }
}
