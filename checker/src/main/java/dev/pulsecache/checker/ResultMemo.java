package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.workload.expression.Value;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped table of the results of deterministic reads. Threads share it without locks:
 * entries are immutable and each is true on its own, so a lost update costs only time.
 */
final class ResultMemo {
  private static final int HEAP_BYTES_PER_ENTRY = 1024;
  private static final int MAX_ENTRY_COUNT = 1 << 23;

  /** A result whose rows have one possible version throughout the open interval. */
  record Entry(Invocation invocation, Value value, long runCount, long afterNs, long beforeNs) {}

  private final Entry[] entries =
      new Entry
          [Integer.highestOneBit(
              Math.clamp(
                  Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENTRY, 1, MAX_ENTRY_COUNT))];

  @Nullable Entry findEntry(Invocation invocation, Window window) {
    Entry entry = entries[computeIndex(invocation)];
    return entry != null
            && entry.afterNs < window.startNs()
            && window.endNs() < entry.beforeNs
            && entry.invocation.equals(invocation)
        ? entry
        : null;
  }

  void addEntry(Entry entry) {
    entries[computeIndex(entry.invocation)] = entry;
  }

  private int computeIndex(Invocation invocation) {
    return invocation.hashCode() & (entries.length - 1);
  }
}
