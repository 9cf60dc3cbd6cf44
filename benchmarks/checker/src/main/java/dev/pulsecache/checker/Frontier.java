package dev.pulsecache.checker;

import java.util.Arrays;

/**
 * What the preceding steps of a request imply for the next one: a lower bound on the time and on
 * the version of each row that they accessed. Immutable.
 */
final class Frontier {
  static final Frontier EMPTY = new Frontier(Long.MIN_VALUE, new long[0]);

  /** Receives the lower bound of one row. */
  interface VersionConsumer {
    void acceptVersion(int rowId, int version);
  }

  private final long timeNs;

  /** Sorted; a row id in the high half of each element and its version in the low half. */
  private final long[] entries;

  private Frontier(long timeNs, long[] entries) {
    this.timeNs = timeNs;
    this.entries = entries;
  }

  static Frontier of(long timeNs, int rowId, int version) {
    return new Frontier(timeNs, new long[] {((long) rowId << 32) | version});
  }

  long getTimeNs() {
    return timeNs;
  }

  int getMinVersion(int rowId) {
    int found = Arrays.binarySearch(entries, (long) rowId << 32);
    int index = found < 0 ? -found - 1 : found;
    return index < entries.length && getRowId(index) == rowId ? (int) entries[index] : 0;
  }

  void forEachVersion(VersionConsumer consumer) {
    for (int index = 0; index < entries.length; index++) {
      consumer.acceptVersion(getRowId(index), (int) entries[index]);
    }
  }

  /** Returns the bounds that hold after the steps of both frontiers. */
  Frontier join(Frontier other) {
    if (equals(EMPTY) || other.equals(EMPTY)) {
      return equals(EMPTY) ? other : this;
    }
    return combine(other, true);
  }

  /** Returns the bounds that hold after the steps of either frontier. */
  Frontier meet(Frontier other) {
    return combine(other, false);
  }

  private Frontier combine(Frontier other, boolean isJoin) {
    if (equals(other)) {
      return this;
    }
    var combined = new long[entries.length + other.entries.length];
    int size = 0;
    for (int left = 0, right = 0; left < entries.length || right < other.entries.length; ) {
      int comparison = Integer.compare(getRowId(left), other.getRowId(right));
      long first = comparison <= 0 ? entries[left++] : -1;
      long second = comparison >= 0 ? other.entries[right++] : -1;
      long entry = isJoin ? Math.max(first, second) : Math.min(first, second);
      if (entry >= 0) {
        combined[size++] = entry;
      }
    }
    return new Frontier(
        isJoin ? Math.max(timeNs, other.timeNs) : Math.min(timeNs, other.timeNs),
        Arrays.copyOf(combined, size));
  }

  private int getRowId(int index) {
    return index < entries.length ? (int) (entries[index] >>> 32) : Integer.MAX_VALUE;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Frontier frontier
        && timeNs == frontier.timeNs
        && Arrays.equals(entries, frontier.entries);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(timeNs) + Arrays.hashCode(entries);
  }
}
