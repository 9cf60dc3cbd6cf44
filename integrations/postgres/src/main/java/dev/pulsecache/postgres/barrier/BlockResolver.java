package dev.pulsecache.postgres.barrier;

import dev.pulsecache.api.Row;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.store.SourceRecord;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.postgres.store.WriteIntent;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.sql.DataSource;

/**
 * Deletes the blocks whose writers did not, once PostgreSQL says that their transactions have
 * ended. Every instance that uses a database does this, so the store needs no credentials.
 * Thread-safe, but only one thread may call {@link #resolveBlocks} at a time.
 */
public final class BlockResolver {
  /** A younger block costs no query. No transaction joins an older one. */
  public static final long MIN_BLOCK_AGE_NS = TimeUnit.SECONDS.toNanos(1);

  private static final String OTHER_SERVER_SQL =
      "? NOT IN (pulse.get_start_id(), (pg_control_system()).system_identifier)";

  private static final String VERSION_1_ENDED_SQL =
      "(pg_control_system()).system_identifier = ? AND pg_visible_in_snapshot(?::text::xid8, pg_current_snapshot())";

  /** Returns their ids between spaces, or no row unless the store's record names this server. */
  private static final String PREPARED_IDS_SQL =
      "SELECT array_to_string(ARRAY(SELECT transaction FROM pg_catalog.pg_prepared_xacts WHERE database = current_database()), ' ') WHERE "
          + OTHER_SERVER_SQL
          + " AND pulse.get_server_id() = ?";

  /** A block that a scan listed. */
  private static final class Observation {
    final long firstSeenNs;

    /** For a shared block: an id above those of all its transactions, or 0 if none was drawn. */
    long transactionIdBound;

    /** For a block of another server: the server that has {@link #preparedIds}, or 0. */
    long serverId;

    /** The prepared transactions that may be those of the block. */
    Set<String> preparedIds = Set.of();

    Observation(long firstSeenNs) {
      this.firstSeenNs = firstSeenNs;
    }
  }

  private final DataSource dataSource;
  private final StoreAccess store;
  private Map<WriteIntent, Observation> observations = Map.of();

  public BlockResolver(DataSource dataSource, StoreAccess store) {
    this.dataSource = dataSource;
    this.store = store;
  }

  public void resolveBlocks(long sourceId) throws SQLException {
    // After an outage, writers get time to close their groups.
    Map<WriteIntent, Observation> previous = observations;
    observations = Map.of();
    if (store.isFailing()) {
      return;
    }
    StoreWriter reader = store.createStore(store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS);
    List<Row<WriteIntent>> rows = reader.scan(WriteIntent.INDEX.getKey(sourceId));
    long nowNs = store.getMonotonicNs();
    Map<WriteIntent, Observation> current = new HashMap<>();
    for (Row<WriteIntent> row : rows) {
      current.put(row.value(), previous.getOrDefault(row.value(), new Observation(nowNs)));
    }
    observations = current;
    for (Map.Entry<WriteIntent, Observation> entry : current.entrySet()) {
      if (nowNs - entry.getValue().firstSeenNs < MIN_BLOCK_AGE_NS) {
        continue;
      }
      if (haveTransactionsEnded(entry.getKey(), entry.getValue())) {
        deleteBlock(entry.getKey());
      } else if (isFromOtherServer(entry.getKey())) {
        deleteUnresolvedBlock(entry.getKey(), entry.getValue());
      }
    }
  }

  private boolean isFromOtherServer(WriteIntent block) throws SQLException {
    return queryBoolean("to_regproc('pulse.get_start_id') IS NOT NULL")
        && queryBoolean(OTHER_SERVER_SQL, block.systemId());
  }

  /**
   * The block's server has stopped, or is a copy that this instance cannot ask. The deletion
   * applies while no result of it is cached, and {@code SourceRegistry} blocks it again if it
   * returns.
   */
  private void deleteUnresolvedBlock(WriteIntent block, Observation observation)
      throws SQLException {
    StoreWriter writer = store.createBackgroundStore();
    SourceRecord record = writer.get(SourceRecord.TABLE.getKey(block.sourceId())).orElse(null);
    if (record != null && havePreparedTransactionsEnded(block, observation, record.serverId())) {
      var _ = writer.commitAsync(block.createUnresolvedDeletion(record));
    }
  }

  /**
   * A prepared transaction outlasts a restart, and a promoted standby inherits it. One that is
   * prepared after the first call cannot be that of the block.
   */
  private boolean havePreparedTransactionsEnded(
      WriteIntent block, Observation observation, long serverId) throws SQLException {
    List<String> rows =
        Connections.useConnectionWithTimeout(
            dataSource,
            Connections.QUERY_TIMEOUT,
            connection ->
                Connections.queryColumn(connection, PREPARED_IDS_SQL, block.systemId(), serverId));
    if (rows.isEmpty()) {
      return false;
    }
    observation.preparedIds =
        Stream.of(rows.getFirst().split(" ", -1))
            .filter(
                id ->
                    !id.isEmpty()
                        && (observation.serverId != serverId
                            || observation.preparedIds.contains(id)))
            .collect(Collectors.toSet());
    observation.serverId = serverId;
    return observation.preparedIds.isEmpty();
  }

  private boolean haveTransactionsEnded(WriteIntent block, Observation observation)
      throws SQLException {
    if (block.systemId() == WriteIntent.NO_SERVER) {
      return true;
    }
    if (block.transactionId() != WriteIntent.SHARED) {
      return hasEnded(block.systemId(), block.transactionId(), /* includesEarlier= */ false);
    }
    if (observation.transactionIdBound == 0) {
      observation.transactionIdBound =
          Connections.useConnectionWithTimeout(
              dataSource,
              Connections.QUERY_TIMEOUT,
              connection -> Connections.queryLong(connection, "SELECT pg_current_xact_id()"));
    }
    return hasEnded(block.systemId(), observation.transactionIdBound, /* includesEarlier= */ true);
  }

  /** Returns whether every later snapshot shows the final outcome of a transaction. */
  boolean hasEnded(long systemId, Changes.Transaction transaction) throws SQLException {
    return transaction.isSchemaVersion1()
        ? queryBoolean(VERSION_1_ENDED_SQL, systemId, transaction.id())
        : hasEnded(systemId, transaction.id(), /* includesEarlier= */ false);
  }

  private boolean hasEnded(long systemId, long transactionId, boolean includesEarlier)
      throws SQLException {
    return queryBoolean(
        "pulse.has_ended(?, ?::text::xid8, ?)", systemId, transactionId, includesEarlier);
  }

  private boolean queryBoolean(String sql, Object... parameters) throws SQLException {
    return Connections.useConnectionWithTimeout(
        dataSource,
        Connections.QUERY_TIMEOUT,
        connection -> Connections.queryBoolean(connection, sql, parameters));
  }

  /** Does not wait: if the deletion fails, a later scan repeats it. */
  void deleteBlock(WriteIntent block) {
    var _ = store.createBackgroundStore().commitAsync(block.createDeletion());
  }
}
