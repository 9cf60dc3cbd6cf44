package dev.pulsecache.runtime.store;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.protocol.KeyRange;
import dev.pulsecache.runtime.store.StoreClient.ShardTarget;
import java.util.List;

/** Uncached access to the encoded rows of one shard, for tools. Thread-safe. */
public final class ShardClient {
  private static final long TIMEOUT_NS = 30_000_000_000L;

  private final StoreClient client;
  private final ShardTarget target;

  ShardClient(StoreClient client, ShardTarget target) {
    this.client = client;
    this.target = target;
  }

  public ScanAnswer scanRange(KeyRange range, int limit) {
    return createStore().startScan(target, new ScanRequest(range, limit, false)).join();
  }

  /** Replaces or deletes {@code rows} atomically. They must belong on this shard. */
  public CallFuture<?> writeRowsAsync(List<KeyValue> rows) {
    List<WriteOperation> operations =
        rows.stream().<WriteOperation>map(WriteOperation.Put::new).toList();
    return createStore().startWrite(target, operations, _ -> true);
  }

  private ScopedStore createStore() {
    return (ScopedStore) client.createDetachedStore(TIMEOUT_NS);
  }
}
