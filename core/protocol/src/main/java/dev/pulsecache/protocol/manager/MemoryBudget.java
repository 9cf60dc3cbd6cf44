package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.table.RecordTable;
import java.util.ArrayList;
import java.util.List;

/** The bytes that one manager uses, against its limits (R12). */
final class MemoryBudget {
  private static final long MIN_UNCOUNTED_FREE_BYTES = 1 << 20;

  final MemoryLimits limits;
  private final List<RecordTable> tables = new ArrayList<>();

  long resultBytes;
  long dependencyBytes;

  /** The part of {@link #dependencyBytes} that revocations in progress will free. */
  long reclaimableBytes;

  MemoryBudget(MemoryLimits limits) {
    this.limits = limits;
  }

  /** Counts the free slots of {@code table}, which only its own kind of record can use. */
  void addTable(RecordTable table) {
    tables.add(table);
  }

  long getFreeSlotBytes() {
    long byteCount = 0;
    for (int index = 0; index < tables.size(); index++) {
      byteCount += tables.get(index).getFreeBytes();
    }
    return byteCount;
  }

  /**
   * A quarter of the limit in free slots is not counted. The heap has room for it, and a table that
   * once took the whole budget and cannot shrink still leaves that much for other records.
   */
  boolean hasDependencyCapacity(long byteCount) {
    long uncountedBytes = Math.max(MIN_UNCOUNTED_FREE_BYTES, limits.dependencyBytes() / 4);
    return dependencyBytes + Math.max(0, getFreeSlotBytes() - uncountedBytes) + byteCount
        <= limits.dependencyBytes();
  }

  /** Revocation takes a round trip, so eviction starts before the budget is full. */
  boolean needsEviction() {
    return !hasDependencyCapacity(limits.dependencyBytes() / 16 - reclaimableBytes);
  }
}
