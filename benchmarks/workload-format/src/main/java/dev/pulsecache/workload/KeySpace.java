package dev.pulsecache.workload;

import dev.pulsecache.workload.expression.IntegerValue;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.List;

/** The keys whose part i is an integer from 0 to {@code sizes[i] - 1}. No sizes give no keys. */
public record KeySpace(List<Long> sizes) {
  public static final KeySpace EMPTY = new KeySpace(List.of());

  public long getKeyCount() {
    return sizes.isEmpty() ? 0 : sizes.stream().reduce(1L, Math::multiplyExact);
  }

  /** Returns the key at {@code index} in lexicographic order. */
  public ListValue getKey(long index) {
    var parts = new Value[sizes.size()];
    long quotient = index;
    for (int partIndex = parts.length - 1; partIndex >= 0; partIndex--) {
      parts[partIndex] = Value.of(quotient % sizes.get(partIndex));
      quotient /= sizes.get(partIndex);
    }
    return ListValue.of(parts);
  }

  public boolean containsKey(ListValue key) {
    for (int index = 0; index < sizes.size(); index++) {
      if (!(key.get(index) instanceof IntegerValue(long part)
          && part >= 0
          && part < sizes.get(index))) {
        return false;
      }
    }
    return !sizes.isEmpty();
  }
}
