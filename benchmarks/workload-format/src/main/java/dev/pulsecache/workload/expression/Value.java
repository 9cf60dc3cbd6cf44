package dev.pulsecache.workload.expression;

/**
 * An immutable 64-bit integer or list of values. Equality and order are structural, as in Python.
 * {@code toString} returns JSON.
 */
public sealed interface Value extends Comparable<Value> permits IntegerValue, ListValue {
  Value ZERO = new IntegerValue(0);

  static Value of(long value) {
    return new IntegerValue(value);
  }

  /** Returns this integer, or throws {@link EvaluationException} for a list. */
  long asLong();

  /** Returns this list, or throws {@link EvaluationException} for an integer. */
  ListValue asList();

  /** Returns false for 0 and for the empty list. */
  boolean isTrue();
}
