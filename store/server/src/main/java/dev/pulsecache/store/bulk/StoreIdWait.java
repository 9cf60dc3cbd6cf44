package dev.pulsecache.store.bulk;

import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.state.ShardLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the tools from changing the layout of a new or migrated store before it has adopted one.
 */
public final class StoreIdWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A store that has just started adopts its id after one lease. */
  private static final int MAX_POLL_COUNT = 100;

  private StoreIdWait() {}

  /** Throws unless shard 0 has a store id, which it adopts once every shard has answered. */
  public static void waitForStoreId(ShardClient firstShard) throws IOException {
    for (int pollCount = 0; ShardLayout.fetchLayout(firstShard).getStoreId() == 0; pollCount++) {
      if (pollCount == MAX_POLL_COUNT) {
        throw new IOException(
            "the store has no id, so a shard has not started yet; start every replica");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
