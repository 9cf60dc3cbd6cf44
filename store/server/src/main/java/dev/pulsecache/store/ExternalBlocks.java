package dev.pulsecache.store;

import dev.pulsecache.protocol.OriginManager;
import dev.pulsecache.protocol.WriteBarrier;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.KeyValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds, for one term, a barrier for each row of {@link ExternalKeys#BLOCKS}. */
final class ExternalBlocks {
  private static final byte[] PREFIX = ExternalKeys.BLOCKS.getKey().toBytes();

  private final OriginManager manager;
  private final Map<RowKey, WriteBarrier> barriers = new HashMap<>();

  /** Restores the blocks of earlier terms. Call it before the term serves a read. */
  ExternalBlocks(OriginManager manager, RowTable rows) {
    this.manager = manager;
    rows.scanPrefix(PREFIX).forEach(this::handleAppliedRow);
  }

  /** Returns the keys that {@code row} blocks, which is none for an ordinary row. */
  static List<byte[]> getBlockedKeys(KeyValue row) {
    byte[] value = row.value();
    return value != null && RowTable.hasPrefix(row.key(), PREFIX)
        ? ExternalKeys.decodeBlock(value)
        : List.of();
  }

  /**
   * Call it before releasing the barrier of the write, so that the keys stay blocked throughout.
   */
  void handleAppliedRow(KeyValue row) {
    if (RowTable.hasPrefix(row.key(), PREFIX)) {
      var key = new RowKey(row.key());
      WriteBarrier previous =
          row.value() == null
              ? barriers.remove(key)
              : barriers.put(key, manager.beginWrite(getBlockedKeys(row), () -> {}));
      if (previous != null) {
        previous.release();
      }
    }
  }

  int getBlockCount() {
    return barriers.size();
  }
}
