package dev.pulsecache.workload.expression;

import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;

/** A deterministic function of the language. {@code random()} is {@link Expression.RandomDraw}. */
public enum Builtin {
  MIN(1, Integer.MAX_VALUE),
  MAX(1, Integer.MAX_VALUE),
  LEN(1, 1),
  SUM(1, 1),
  RANGE(1, 1),
  HASH(0, Integer.MAX_VALUE),
  ZIPF_INDEX(2, 2),
  DISTINCT(1, 1);

  /** The exclusive upper bound of {@code hash} and {@code random}. */
  public static final long MODULUS = Integer.MAX_VALUE;

  static final long HASH_SEED = 17;

  final int minArgumentCount;
  final int maxArgumentCount;

  Builtin(int minArgumentCount, int maxArgumentCount) {
    this.minArgumentCount = minArgumentCount;
    this.maxArgumentCount = maxArgumentCount;
  }

  /** Applies this function to its evaluated arguments. */
  public Value apply(ListValue arguments) {
    return switch (this) {
      case MIN -> Collections.min(getCandidates(arguments));
      case MAX -> Collections.max(getCandidates(arguments));
      case LEN -> Value.of(arguments.get(0).asList().size());
      case SUM -> Value.of(computeSum(arguments.get(0).asList()));
      case RANGE -> createRange(arguments.get(0).asLong());
      case HASH -> Value.of(computeHash(arguments));
      case ZIPF_INDEX -> Value.of(computeZipfIndex(arguments.get(0), arguments.get(1).asLong()));
      case DISTINCT ->
          ListValue.copyOf(new LinkedHashSet<>(arguments.get(0).asList().getElements()));
    };
  }

  static long mixHash(long hash, Value value) {
    return mixHash(hash, value instanceof ListValue list ? computeHash(list) : value.asLong());
  }

  private static long mixHash(long hash, long value) {
    long mixed = (hash * 1000003 + Math.floorMod(value, MODULUS) + 12345) % MODULUS;
    return (mixed ^ (mixed >> 15)) * 1540483477 % MODULUS;
  }

  private static long computeHash(ListValue values) {
    long hash = HASH_SEED;
    for (int index = 0; index < values.size(); index++) {
      hash = mixHash(hash, values.get(index));
    }
    return hash;
  }

  private static long computeZipfIndex(Value value, long size) {
    if (size <= 0) {
      throw new EvaluationException("zipf_index needs n above 0, found " + size);
    }
    long prefix = mixHash(HASH_SEED, value);
    long width = 1L << (mixHash(prefix, 1) % (Long.SIZE - Long.numberOfLeadingZeros(size)));
    return (width - 1 + mixHash(prefix, 2) % width) % size;
  }

  private static long computeSum(ListValue values) {
    long sum = 0;
    for (int index = 0; index < values.size(); index++) {
      sum = Operator.ADD.applyToIntegers(sum, values.get(index).asLong());
    }
    return sum;
  }

  private static ListValue createRange(long size) {
    var elements = new Value[ListValue.checkSize(size)];
    Arrays.setAll(elements, Value::of);
    return ListValue.of(elements);
  }

  private static List<Value> getCandidates(ListValue arguments) {
    ListValue candidates = arguments.size() == 1 ? arguments.get(0).asList() : arguments;
    if (candidates.size() == 0) {
      throw new EvaluationException("min and max need at least one value, found an empty list");
    }
    return candidates.getElements();
  }
}
