package dev.pulsecache.postgres.store;

import dev.pulsecache.api.Table;
import dev.pulsecache.store.client.ReservedTables;

/**
 * The store's record of a database. Every result derived from the database depends on it.
 *
 * @param clusterId random, so it tells apart even two clusters with the same file
 * @param serverId the server on which results are computed. Changing it invalidates them all.
 */
public record SourceRecord(long clusterId, long serverId) {
  public static final Table<SourceRecord> TABLE =
      ReservedTables.declareTable(
          Table.of("pulse.postgres_sources", SourceRecord.class).withPartitionParts(1));

  public static String describeOtherCluster() {
    return "the database is attached to another cluster; use that one, or move it with"
        + " \"pulse postgres detach\" and \"pulse postgres attach\"";
  }
}
