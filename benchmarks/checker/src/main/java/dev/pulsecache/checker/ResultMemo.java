package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.ValueReader;
import dev.pulsecache.checker.history.ValueWriter;
import dev.pulsecache.workload.expression.Value;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped table of the results of deterministic reads. Threads share it without locks: each
 * entry is true on its own, so a lost update costs only time. An entry is encoded as one array,
 * because the time of a lookup is that of its CPU cache misses.
 */
final class ResultMemo {
  private static final int HEAP_BYTES_PER_ENTRY = 512;
  private static final int MAX_ENTRY_COUNT = 1 << 26;

  /** A result whose rows have one possible version throughout the open interval. */
  record Entry(Value value, long runCount, long afterNs, long beforeNs) {}

  private final AtomicReferenceArray<byte[]> entries;

  ResultMemo(long historyBytes) {
    long entryCount =
        Math.min(historyBytes, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENTRY);
    entries =
        new AtomicReferenceArray<>(
            Integer.highestOneBit(Math.clamp(entryCount, 1, MAX_ENTRY_COUNT)));
  }

  @Nullable Entry findEntry(Invocation invocation, Window window) {
    byte[] bytes = entries.getAcquire(computeIndex(invocation));
    if (bytes == null) {
      return null;
    }
    var input = new ValueReader(bytes);
    if (input.readLong() != invocation.endpoint().index()
        || !input.readValue().equals(invocation.arguments())) {
      return null;
    }
    var entry = new Entry(input.readValue(), input.readLong(), input.readLong(), input.readLong());
    return entry.afterNs < window.startNs() && window.endNs() < entry.beforeNs ? entry : null;
  }

  void addEntry(Invocation invocation, Entry entry) {
    var output = new ValueWriter();
    output.writeLong(invocation.endpoint().index());
    output.writeValue(invocation.arguments());
    output.writeValue(entry.value);
    output.writeLong(entry.runCount);
    output.writeLong(entry.afterNs);
    output.writeLong(entry.beforeNs);
    entries.setRelease(computeIndex(invocation), output.toBytes());
  }

  private int computeIndex(Invocation invocation) {
    return invocation.hashCode() & (entries.length() - 1);
  }
}
