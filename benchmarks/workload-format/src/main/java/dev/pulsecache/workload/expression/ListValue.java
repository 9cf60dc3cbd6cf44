package dev.pulsecache.workload.expression;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** An immutable list. Its hash code is well mixed, so tuples of small integers make good keys. */
public final class ListValue implements Value {
  public static final ListValue EMPTY = new ListValue(new Value[0]);

  /** The longest list that an expression may build. */
  public static final int MAX_SIZE = 1 << 20;

  private final Value[] elements;

  private ListValue(Value[] elements) {
    this.elements = elements;
  }

  /** Wraps {@code elements} without a copy; the caller must not change the array afterwards. */
  public static ListValue of(Value... elements) {
    return new ListValue(elements);
  }

  public static ListValue ofLongs(long... elements) {
    return new ListValue(Arrays.stream(elements).mapToObj(Value::of).toArray(Value[]::new));
  }

  public static ListValue copyOf(Collection<? extends Value> elements) {
    return new ListValue(elements.toArray(new Value[0]));
  }

  public int size() {
    return elements.length;
  }

  public Value get(int index) {
    return elements[index];
  }

  /** Returns an unmodifiable view. */
  public List<Value> getElements() {
    return Collections.unmodifiableList(Arrays.asList(elements));
  }

  ListValue concat(ListValue other) {
    Value[] joined = Arrays.copyOf(elements, checkSize((long) size() + other.size()));
    System.arraycopy(other.elements, 0, joined, size(), other.size());
    return new ListValue(joined);
  }

  static int checkSize(long size) {
    if (size > MAX_SIZE) {
      throw new EvaluationException("list size " + size + " exceeds the limit of " + MAX_SIZE);
    }
    return (int) Math.max(size, 0);
  }

  @Override
  public long asLong() {
    throw new EvaluationException("expected an integer, found a list of size " + size());
  }

  @Override
  public ListValue asList() {
    return this;
  }

  @Override
  public boolean isTrue() {
    return elements.length > 0;
  }

  @Override
  public int compareTo(Value other) {
    return Arrays.compare(elements, other.asList().elements);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ListValue list && Arrays.equals(elements, list.elements);
  }

  @Override
  public int hashCode() {
    long hash = elements.length;
    for (Value element : elements) {
      hash = (hash + element.hashCode()) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 32;
    }
    return (int) hash;
  }

  @Override
  public String toString() {
    var text = new StringBuilder("[");
    for (int index = 0; index < elements.length; index++) {
      text.append(index == 0 ? "" : ",").append(elements[index]);
    }
    return text.append(']').toString();
  }
}
