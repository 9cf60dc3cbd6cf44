package dev.pulsecache.store.bulk;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes rows with distinct keys to one shard, in batches of which a few are in flight. */
public final class BulkWriter {
  private static final int MAX_BATCH_ROW_COUNT = 2000;
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  private static final int MAX_PENDING_BATCH_COUNT = 3;

  private final Shard shard;
  private final Function<List<WriteOperation>, CallFuture<Boolean>> committer;
  private final @Nullable KeyValue expectedRow;
  private final List<WriteOperation> batch = new ArrayList<>();
  private final Queue<CallFuture<Boolean>> pendingBatches = new ArrayDeque<>();
  private int batchBytes;

  /** A batch applies only while the shard has {@code expectedRow}, if that is given. */
  public BulkWriter(ShardClient shard, @Nullable KeyValue expectedRow) {
    this(shard.getShard(), shard::commitAsync, expectedRow);
  }

  public BulkWriter(
      Shard shard,
      Function<List<WriteOperation>, CallFuture<Boolean>> committer,
      @Nullable KeyValue expectedRow) {
    this.shard = shard;
    this.committer = committer;
    this.expectedRow = expectedRow;
  }

  public void writeRow(KeyValue row) {
    batch.add(new WriteOperation.Put(row));
    batchBytes += row.getEncodedBytes();
    if (batch.size() == MAX_BATCH_ROW_COUNT || batchBytes >= TARGET_BATCH_BYTES) {
      sendBatch();
    }
  }

  /** Returns when every row is durable. */
  public void flushRows() {
    if (!batch.isEmpty()) {
      sendBatch();
    }
    awaitBatches(0);
  }

  private void awaitBatches(int remainingCount) {
    while (pendingBatches.size() > remainingCount) {
      if (!pendingBatches.remove().join()) {
        throw new IllegalStateException("the layout of " + shard + " has changed");
      }
    }
  }

  private void sendBatch() {
    // A large batch would not fit the queue of the expected row beside another.
    awaitBatches(batchBytes > 2 * TARGET_BATCH_BYTES ? 0 : MAX_PENDING_BATCH_COUNT - 1);
    if (expectedRow != null) {
      batch.addFirst(new WriteOperation.Expect(expectedRow));
    }
    pendingBatches.add(committer.apply(List.copyOf(batch)));
    batch.clear();
    batchBytes = 0;
  }
}
