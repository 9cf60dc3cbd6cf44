package dev.pulsecache.checker;

import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Operator;
import dev.pulsecache.workload.expression.Value;
import java.util.Collections;
import java.util.List;

/**
 * A necessary condition for an intermediate value to lead to the recorded reply. It is derived
 * backwards through variables, list literals and list concatenation, which makes the search linear
 * for replies that list the values that they read.
 */
sealed interface Pattern {
  /** Patterns that every value matches. */
  enum Wildcard implements Pattern {
    ANY,
    /** No later step uses the value, so one of them stands for all. */
    UNUSED
  }

  /** Matches each of {@code values}. */
  record OneOf(List<Value> values) implements Pattern {}

  /** Matches a contiguous part of {@code elements}. */
  record Sublist(List<Value> elements, boolean isPrefix, boolean isSuffix) implements Pattern {}

  static Pattern of(Value expected) {
    return expected instanceof ListValue list
        ? new Sublist(list.getElements(), true, true)
        : new OneOf(List.of(expected));
  }

  default boolean matches(Value value) {
    return switch (this) {
      case Wildcard _ -> true;
      case OneOf(List<Value> values) -> values.contains(value);
      case Sublist(List<Value> elements, boolean isPrefix, boolean isSuffix) -> {
        if (!(value instanceof ListValue list)) {
          yield false;
        }
        int offset =
            isSuffix
                ? Collections.lastIndexOfSubList(elements, list.getElements())
                : Collections.indexOfSubList(elements, list.getElements());
        yield offset >= 0
            && (!isPrefix || offset == 0)
            && (!isSuffix || offset + list.size() == elements.size());
      }
    };
  }

  /** Returns whether only one value matches. */
  default boolean isExact() {
    return (this instanceof OneOf oneOf && oneOf.values.size() == 1)
        || (this instanceof Sublist sublist && sublist.isPrefix && sublist.isSuffix);
  }

  /** Returns the pattern of the element at {@code index} of a matching list. */
  default Pattern deriveForElement(int index) {
    if (!(this instanceof Sublist sublist)) {
      return this == Wildcard.UNUSED ? this : Wildcard.ANY;
    }
    return sublist.isPrefix && index < sublist.elements.size()
        ? of(sublist.elements.get(index))
        : new OneOf(sublist.elements);
  }

  /**
   * Returns the pattern of {@code slot}, given that {@code expression} matches this one.
   *
   * @param slots the variables that are bound so far; the others are null
   */
  default Pattern deriveForSlot(Expression expression, int slot, Value[] slots) {
    if (expression instanceof Expression.Variable variable && variable.slot() == slot) {
      return this;
    }
    if (!(this instanceof Sublist(List<Value> elements, boolean isPrefix, boolean isSuffix))) {
      return Wildcard.ANY;
    }
    Pattern derived = Wildcard.ANY;
    if (expression instanceof Expression.ListLiteral(List<Expression> items)) {
      for (int index = 0; index < items.size() && derived == Wildcard.ANY; index++) {
        derived = deriveForElement(index).deriveForSlot(items.get(index), slot, slots);
      }
    } else if (expression instanceof Expression.Binary sum && sum.operator() == Operator.ADD) {
      derived = new Sublist(elements, isPrefix, false).deriveForSlot(sum.left(), slot, slots);
      if (derived == Wildcard.ANY) {
        int offset = isPrefix ? findListSize(sum.left(), slots) : -1;
        List<Value> remaining =
            elements.subList(Math.clamp(offset, 0, elements.size()), elements.size());
        derived =
            new Sublist(remaining, offset >= 0, isSuffix).deriveForSlot(sum.right(), slot, slots);
      }
    }
    return derived;
  }

  /** Returns the size of the list that {@code expression} gives, or -1 if it is unknown. */
  private static int findListSize(Expression expression, Value[] slots) {
    return switch (expression) {
      case Expression.Variable variable when slots[variable.slot()] instanceof ListValue list ->
          list.size();
      case Expression.ListLiteral literal -> literal.elements().size();
      case Expression.Binary sum when sum.operator() == Operator.ADD -> {
        int leftSize = findListSize(sum.left(), slots);
        int rightSize = findListSize(sum.right(), slots);
        yield leftSize < 0 || rightSize < 0 ? -1 : leftSize + rightSize;
      }
      default -> -1;
    };
  }
}
