package dev.pulsecache.workload.expression;

/** An expression failed: a wrong type, an index out of range, a zero divisor or an overflow. */
public final class EvaluationException extends IllegalArgumentException {
  public EvaluationException(String message) {
    super(message);
  }
}
