package dev.pulsecache.store;

import dev.pulsecache.store.client.ShardClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Keeps the tools from writing layout rows that stop the leaders of an earlier release. */
public final class ReleaseCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A store that has just started adopts its id after one lease. */
  private static final int MAX_POLL_COUNT = 100;

  private ReleaseCheck() {}

  /** Throws unless shard 0 has a store id, which it adopts once every shard runs this release. */
  public static void checkStore(ShardClient firstShard) throws IOException {
    for (int pollCount = 0; ShardLayout.fetchLayout(firstShard).getStoreId() == 0; pollCount++) {
      if (pollCount == MAX_POLL_COUNT) {
        throw new IOException(
            "the store has no id, so a shard runs an earlier release or has not started; upgrade every replica, or use the command of that release");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
