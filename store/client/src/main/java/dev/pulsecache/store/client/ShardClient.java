package dev.pulsecache.store.client;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.store.client.StoreClient.ShardTarget;
import java.util.List;

/**
 * Uncached access to the encoded rows of one shard, whether it owns them or not. For tools.
 * Thread-safe.
 */
public final class ShardClient {
  private static final long TIMEOUT_NS = 30_000_000_000L;

  private final StoreClient client;
  private final ShardTarget target;

  ShardClient(StoreClient client, ShardTarget target) {
    this.client = client;
    this.target = target;
  }

  public Shard getShard() {
    return target.shard();
  }

  /** See {@link StoreClient#getClusterVersion}. */
  public ClusterVersion getClusterVersion() {
    return client.getClusterVersion();
  }

  /** Makes the shard adopt {@code version} before it receives another call of this client. */
  public void raiseClusterVersion(ClusterVersion version) {
    if (!getClusterVersion().isAtLeast(version)) {
      client.raiseClusterVersion(version).join();
    }
  }

  public ScanAnswer scanRange(KeyRange range, int limit) {
    return createStore()
        .startScan(target, new CallExtent.Unchecked(), new ScanRequest(range, limit, false))
        .join();
  }

  /** Applies {@code operations} atomically. The result is false if an expectation did not hold. */
  public CallFuture<Boolean> commitAsync(List<WriteOperation> operations) {
    return createStore().startUncheckedCommit(target, operations);
  }

  private ScopedStore createStore() {
    return (ScopedStore) client.createDetachedStore(TIMEOUT_NS);
  }
}
