package dev.pulsecache.postgres;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.client.ExternalKeys;
import java.util.List;

/**
 * The store's record of transactions that have passed the barrier and may still commit.
 *
 * @param sourceId identifies the installation of the schema {@code pulse}
 * @param blockId random, because PostgreSQL may assign a transaction id again after a crash
 * @param systemId identifies the server that assigned {@code transactionId}
 * @param transactionId {@link #SHARED} if the block covers any transaction that joins it in time
 */
record Block(long sourceId, String blockId, long systemId, long transactionId) {
  static final long SHARED = 0;

  /** The {@code systemId} of a block that covers no transaction. */
  static final long NO_SERVER = 0;

  /** The key on which every result depends. */
  static final long SCHEMA_KEY = 0;

  /** Lists the blocks without their keys, which keeps a scan small. */
  static final Table<Block> INDEX =
      Table.of("pulse.postgres_transactions", Block.class).withPartitionParts(1);

  Batch createInsertion(List<Long> keys) {
    List<Key<byte[]>> storeKeys =
        keys.stream().map(key -> ExternalKeys.KEYS.getKey(sourceId, key)).toList();
    return new Batch()
        .put(ExternalKeys.BLOCKS.getKey(sourceId, blockId), ExternalKeys.encodeBlock(storeKeys))
        .put(INDEX.getKey(sourceId, blockId), this);
  }

  Batch createDeletion() {
    return new Batch()
        .delete(ExternalKeys.BLOCKS.getKey(sourceId, blockId))
        .delete(INDEX.getKey(sourceId, blockId));
  }
}
