package dev.pulsecache.store;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.runtime.store.KeyValue;
import dev.pulsecache.runtime.store.ShardClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Writes rows with distinct keys to one shard, in batches of which a few are in flight. */
final class BulkWriter {
  private static final int MAX_BATCH_ROW_COUNT = 2000;
  private static final int TARGET_BATCH_BYTES = 512 << 10;

  /** Three batches of the largest rows still fit the smallest write queue. */
  private static final int MAX_PENDING_BATCH_COUNT = 3;

  private final ShardClient shard;
  private final List<KeyValue> batch = new ArrayList<>();
  private final Queue<CallFuture<?>> pendingBatches = new ArrayDeque<>();
  private int batchBytes;

  BulkWriter(ShardClient shard) {
    this.shard = shard;
  }

  void writeRow(KeyValue row) {
    batch.add(row);
    batchBytes += row.getEncodedBytes();
    if (batch.size() == MAX_BATCH_ROW_COUNT || batchBytes >= TARGET_BATCH_BYTES) {
      sendBatch();
    }
  }

  /** Returns when every row is durable. */
  void flushRows() {
    if (!batch.isEmpty()) {
      sendBatch();
    }
    while (!pendingBatches.isEmpty()) {
      pendingBatches.remove().join();
    }
  }

  private void sendBatch() {
    if (pendingBatches.size() == MAX_PENDING_BATCH_COUNT) {
      pendingBatches.remove().join();
    }
    pendingBatches.add(shard.writeRowsAsync(batch));
    batch.clear();
    batchBytes = 0;
  }
}
