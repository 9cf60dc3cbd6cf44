package dev.pulsecache.postgres;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.runtime.store.ExternalKeys;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/**
 * The store's record of a transaction that has passed the barrier and may still commit.
 *
 * @param sourceId identifies the installation of the schema {@code pulse}
 * @param blockId random, because PostgreSQL may assign a transaction id again after a crash
 * @param systemId identifies the server that assigned {@code transactionId}
 */
record Block(long sourceId, String blockId, long systemId, long transactionId) {
  /** Lists the blocks without their keys, which keeps a scan small. */
  static final Table<Block> INDEX =
      Table.of("pulse.postgres_transactions", Block.class).withPartitionParts(1);

  /**
   * Tests visibility, since a commit is recorded before new snapshots see it. An id that the server
   * has not assigned was lost in a crash. A standby fails the query, as it cannot assign an id.
   */
  private static final String HAS_ENDED_SQL =
      """
      SELECT system_identifier = ?
        AND (id >= pg_current_xact_id() OR pg_visible_in_snapshot(id, pg_current_snapshot()))
      FROM pg_control_system(), CAST(?::text AS xid8) AS id
      """;

  Batch createInsertion(List<Key<byte[]>> keys) {
    return new Batch()
        .put(ExternalKeys.BLOCKS.getKey(sourceId, blockId), ExternalKeys.encodeBlock(keys))
        .put(INDEX.getKey(sourceId, blockId), this);
  }

  Batch createDeletion() {
    return new Batch()
        .delete(ExternalKeys.BLOCKS.getKey(sourceId, blockId))
        .delete(INDEX.getKey(sourceId, blockId));
  }

  /** Returns whether every later snapshot shows the transaction's final outcome. */
  boolean hasTransactionEnded(Connection connection) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(HAS_ENDED_SQL)) {
      query.setLong(1, systemId);
      query.setLong(2, transactionId);
      try (ResultSet row = query.executeQuery()) {
        return row.next() && row.getBoolean(1);
      }
    }
  }
}
