package dev.pulsecache.postgres;

import dev.pulsecache.api.Row;
import dev.pulsecache.runtime.store.StoreClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the blocks whose writers did not, once PostgreSQL says that their transactions have
 * ended. Every instance that uses a database does this, so the store needs no credentials.
 * Thread-safe.
 */
final class BlockResolver implements AutoCloseable {
  static final long STORE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger logger = LoggerFactory.getLogger(BlockResolver.class);
  private static final long SCAN_INTERVAL_MS = 1000;

  private final DataSource dataSource;
  private final Map<Long, StoreClient> clientsBySourceId = new ConcurrentHashMap<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse-block-resolver").daemon().factory());

  /** Confined to the executor. */
  private Set<Block> previousBlocks = Set.of();

  BlockResolver(DataSource dataSource) {
    this.dataSource = dataSource;
    var _ =
        executor.scheduleWithFixedDelay(
            this::scanBlocks, SCAN_INTERVAL_MS, SCAN_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  void watchSource(long sourceId, StoreClient client) {
    if (!client.equals(clientsBySourceId.get(sourceId))) {
      clientsBySourceId.put(sourceId, client);
    }
  }

  /** Only a block that two consecutive scans list costs a query. */
  private void scanBlocks() {
    Set<Block> blocks = new HashSet<>();
    clientsBySourceId.forEach(
        (sourceId, client) -> {
          try {
            for (Row<Block> row :
                client.createDetachedStore(STORE_TIMEOUT_NS).scan(Block.INDEX.getKey(sourceId))) {
              blocks.add(row.value());
              if (previousBlocks.contains(row.value())) {
                deleteIfEnded(client, row.value());
              }
            }
          } catch (SQLException | RuntimeException e) {
            logger.warn("Cannot resolve blocks; their rows stay uncached: {}", e.toString());
          }
        });
    previousBlocks = blocks;
  }

  void deleteIfEnded(StoreClient client, Block block) throws SQLException {
    try (Connection connection = dataSource.getConnection()) {
      if (block.hasTransactionEnded(connection)) {
        deleteBlock(client, block);
      }
    }
  }

  /** Does not wait: if the deletion fails, a later scan repeats it. */
  void deleteBlock(StoreClient client, Block block) {
    var _ = client.createDetachedStore(STORE_TIMEOUT_NS).commitAsync(block.createDeletion());
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
