package dev.pulsecache.postgres;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.postgres.barrier.BlockWriter;
import dev.pulsecache.postgres.barrier.Changes;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import dev.pulsecache.postgres.monitor.DatabaseMonitor;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.sql.RoleChanges;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps between the last change of a transaction and its commit. The transaction holds its row
 * locks throughout, so they take as few round trips as possible.
 *
 * @param monitor is asked only if the transaction changed a tracked table
 * @param deadlineNs returns the deadline of the barrier
 * @param commitListener runs after the barrier, before the commit is possible. It throws to prevent
 *     it.
 */
record Commits(
    Supplier<DatabaseMonitor> monitor, LongSupplier deadlineNs, Runnable commitListener) {
  /** It works without the schema. */
  private static final String CHANGED_KEYS_SQL =
      """
      SELECT current_setting('pulse.keys', true), pg_current_xact_id_if_assigned(),
        current_setting('pulse.cluster_id', true), pg_postmaster_start_time(), now(), clock_timestamp(),
        CASE WHEN current_setting('pulse.keys', true) <> '' THEN pg_sequence_last_value(to_regclass('pulse.generation')) END,
      """
          + RoleChanges.CATALOG_WRITE_CONDITION;

  /** The commit check needs the receipt only on an unbound database, or in an earlier schema. */
  private static final String CONFIRM_SQL =
      "SELECT pulse.confirm_barrier(?), set_config('pulse.confirmed', ?, true) IS NULL";

  private static final String OUTCOME_UNKNOWN_STATE = "08007";

  private record ChangedKeys(
      String attachmentId,
      @Nullable Generation generation,
      String text,
      Changes.Transaction transaction) {}

  /** {@code changes} is the value of {@code pulse.confirmed}. */
  private record PassedBarrier(CommitBarrier barrier, String changes) {}

  /**
   * Passes any barrier that the open transaction needs, and commits it. It throws an unchecked
   * exception only before it has sent the commit.
   */
  void commitTransaction(Connection connection) throws SQLException {
    Optional<PassedBarrier> passed = passAnyBarrier(connection);
    try {
      if (passed.isPresent()) {
        confirmChanges(connection, passed.get(), CONFIRM_SQL + ";COMMIT");
      }
      connection.commit(); // After that COMMIT, this only informs the pool.
    } catch (RuntimeException e) {
      throw new SQLException(
          "the outcome of the commit is unknown: " + e, OUTCOME_UNKNOWN_STATE, e);
    }
    passed.map(PassedBarrier::barrier).ifPresent(CommitBarrier::release);
  }

  /** Returns empty if the connection has no open transaction that needs a barrier. */
  Optional<CommitBarrier> prepareCommit(Connection connection) throws SQLException {
    Optional<PassedBarrier> passed = passAnyBarrier(connection);
    if (passed.isPresent()) {
      confirmChanges(connection, passed.get(), CONFIRM_SQL);
    }
    return passed.map(PassedBarrier::barrier);
  }

  /** {@code changes} is a result of {@code pulse.get_changes()}. */
  CommitBarrier passBarrier(String changes) {
    Changes parsed = Changes.parse(changes);
    DatabaseMonitor database = monitor.get();
    long deadline = deadlineNs.getAsLong();
    BlockWriter.Target target = database.blockWriter.registerTarget("", parsed, deadline);
    database.commitGuard.checkCommit(target, parsed.generation(), deadline);
    return notifyListener(database.blockWriter.passBarrier(target, parsed.transaction(), deadline));
  }

  /** Waits until no result is servable that was derived under an earlier catalog. */
  void registerServer(Session.Database database) {
    monitor.get().registerServer(database, deadlineNs.getAsLong());
  }

  private CommitBarrier notifyListener(CommitBarrier barrier) {
    try {
      commitListener.run();
      return barrier;
    } catch (RuntimeException e) {
      barrier.release(); // Without the receipt, the transaction cannot commit.
      throw e;
    }
  }

  private Optional<PassedBarrier> passAnyBarrier(Connection connection) throws SQLException {
    PassedBarrier passed = blockChanges(connection);
    if (passed == null) {
      commitListener.run();
      return Optional.empty();
    }
    return Optional.of(new PassedBarrier(notifyListener(passed.barrier), passed.changes));
  }

  private static void confirmChanges(
      Connection connection, PassedBarrier passed, String confirmationSql) throws SQLException {
    try (PreparedStatement confirmation = connection.prepareStatement(confirmationSql)) {
      confirmation.setString(1, passed.barrier.getReceipt());
      confirmation.setString(2, passed.changes);
      confirmation.execute();
    }
  }

  /** Returns null if the transaction needs no barrier. */
  private @Nullable PassedBarrier blockChanges(Connection connection) throws SQLException {
    ChangedKeys changedKeys =
        PostgresDriver.getTransactionState(connection) == TransactionState.OPEN
            ? fetchChangedKeys(connection, /* checksCatalog= */ true)
            : null;
    if (changedKeys == null) {
      return null;
    }
    DatabaseMonitor database = monitor.get();
    BlockWriter blockWriter = database.blockWriter;
    long deadline = deadlineNs.getAsLong();
    BlockWriter.Target target = blockWriter.findTarget(changedKeys.attachmentId);
    Changes.Transaction transaction = changedKeys.transaction;
    if (target == null) {
      String changes = Connections.queryText(connection, "SELECT pulse.get_changes()");
      if (changes == null) {
        return null; // The database is detached.
      }
      Changes parsed = Changes.parse(changes);
      target = blockWriter.registerTarget(changedKeys.attachmentId, parsed, deadline);
      transaction = parsed.transaction().isSchemaVersion1() ? parsed.transaction() : transaction;
    }
    database.commitGuard.checkCommit(target, changedKeys.generation, deadline);
    return new PassedBarrier(
        blockWriter.passBarrier(target, transaction, deadline),
        target.clusterId() + ":" + changedKeys.text);
  }

  /** Returns null if the transaction has changed nothing that is tracked. */
  private static @Nullable ChangedKeys fetchChangedKeys(
      Connection connection, boolean checksCatalog) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(CHANGED_KEYS_SQL);
        ResultSet row = query.executeQuery()) {
      row.next();
      if (checksCatalog && row.getBoolean(8)) {
        Connections.executeSql(connection, "SELECT pulse.mark_catalog_changes()");
        return fetchChangedKeys(connection, /* checksCatalog= */ false);
      }
      String keys = requireNonNullElse(row.getString(1), "");
      if (keys.isEmpty()) {
        return null;
      }
      String clusterId = requireNonNullElse(row.getString(3), "");
      String text = row.getString(2) + keys.stripTrailing();
      return new ChangedKeys(
          clusterId.isEmpty() ? "" : clusterId + " " + getInstant(row, 4).toEpochMilli(),
          Generation.parse(row.getString(7)),
          text,
          Changes.Transaction.parse(
              text, Duration.between(getInstant(row, 5), getInstant(row, 6)).toNanos()));
    }
  }

  private static Instant getInstant(ResultSet row, int columnIndex) throws SQLException {
    return row.getObject(columnIndex, OffsetDateTime.class).toInstant();
  }
}
