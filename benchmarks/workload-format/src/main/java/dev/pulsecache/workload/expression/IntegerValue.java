package dev.pulsecache.workload.expression;

/** An integer. Comparisons give 1 or 0. */
public record IntegerValue(long value) implements Value {
  @Override
  public long asLong() {
    return value;
  }

  @Override
  public ListValue asList() {
    throw new EvaluationException("expected a list, found the integer " + value);
  }

  @Override
  public boolean isTrue() {
    return value != 0;
  }

  @Override
  public int compareTo(Value other) {
    return Long.compare(value, other.asLong());
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
