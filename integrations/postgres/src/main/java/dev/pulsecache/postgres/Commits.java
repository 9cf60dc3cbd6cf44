package dev.pulsecache.postgres;

import dev.pulsecache.postgres.PostgresDriver.TransactionState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The steps between the last change of a transaction and its commit. The transaction holds its row
 * locks throughout, so they take as few round trips as possible.
 *
 * @param writer is asked only if the transaction changed a tracked table
 * @param deadlineNs returns the deadline of the barrier
 */
record Commits(Supplier<BlockWriter> writer, LongSupplier deadlineNs) {
  /**
   * Returns {@code pulse.format_changes()}, the identity of the attachment, and the transaction's
   * age in microseconds. It works without the schema.
   */
  private static final String CHANGED_KEYS_SQL =
      """
      SELECT pg_current_xact_id_if_assigned()::text || rtrim(nullif(current_setting('pulse.keys', true), ''))
        || ',' || split_part(current_setting('pulse.guard_id', true), ' ', 2)
        || ',' || (date_part('epoch', clock_timestamp() - now()) * 1000000)::bigint::text
      """;

  private static final String CONFIRM_SQL = "SELECT pulse.confirm_barrier(?)";

  /** Passes any barrier that the open transaction needs, and commits it. */
  void commitTransaction(Connection connection) throws SQLException {
    Optional<CommitBarrier> barrier = confirmChanges(connection, CONFIRM_SQL + ";COMMIT");
    connection.commit(); // After that COMMIT, this only informs the pool.
    barrier.ifPresent(CommitBarrier::release);
  }

  /** Returns empty if the connection has no open transaction that needs a barrier. */
  Optional<CommitBarrier> prepareCommit(Connection connection) throws SQLException {
    return confirmChanges(connection, CONFIRM_SQL);
  }

  /** {@code changes} is a result of {@code pulse.get_changes()}. */
  CommitBarrier passBarrier(String changes) {
    Changes parsed = Changes.parse(changes);
    BlockWriter blockWriter = writer.get();
    long deadline = deadlineNs.getAsLong();
    return blockWriter.passBarrier(
        blockWriter.registerTarget("", parsed, deadline), parsed.transaction(), deadline);
  }

  private Optional<CommitBarrier> confirmChanges(Connection connection, String confirmationSql)
      throws SQLException {
    String changedKeys =
        PostgresDriver.getTransactionState(connection) == TransactionState.OPEN
            ? Connections.queryText(connection, CHANGED_KEYS_SQL)
            : null;
    if (changedKeys == null) {
      return Optional.empty();
    }
    String[] fields = changedKeys.split(",", -1);
    BlockWriter blockWriter = writer.get();
    long deadline = deadlineNs.getAsLong();
    BlockWriter.Target target = blockWriter.findTarget(fields[1]);
    if (target == null) {
      String changes = Connections.queryText(connection, "SELECT pulse.get_changes()");
      if (changes == null) {
        return Optional.empty(); // The database is detached.
      }
      target = blockWriter.registerTarget(fields[1], Changes.parse(changes), deadline);
    }
    CommitBarrier barrier =
        blockWriter.passBarrier(target, Changes.Transaction.parse(fields[0], fields[2]), deadline);
    try (PreparedStatement confirmation = connection.prepareStatement(confirmationSql)) {
      confirmation.setString(1, barrier.getReceipt());
      confirmation.execute();
    }
    return Optional.of(barrier);
  }
}
