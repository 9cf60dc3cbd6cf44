package dev.pulsecache.postgres;

import dev.pulsecache.postgres.PostgresDriver.TransactionState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.function.Function;

/** The steps between the last change of a transaction and its commit. */
final class Commits {
  private Commits() {}

  /** Returns empty if the connection has no open transaction that needs a barrier. */
  static Optional<CommitBarrier> prepareCommit(
      Connection connection, Function<String, CommitBarrier> barrierFactory) throws SQLException {
    // The first query works without the schema pulse.
    if (PostgresDriver.getTransactionState(connection) != TransactionState.OPEN
        || !Connections.queryBoolean(connection, "current_setting('pulse.keys', true) <> ''")) {
      return Optional.empty();
    }
    String changes = Connections.queryText(connection, "SELECT pulse.get_changes()");
    if (changes == null) {
      return Optional.empty();
    }
    CommitBarrier barrier = barrierFactory.apply(changes);
    Connections.queryText(connection, "SELECT pulse.confirm_barrier(?)", barrier.getReceipt());
    return Optional.of(barrier);
  }

  /** Returns whether the database rolled a transaction back because it skipped the barrier. */
  static boolean isRefusal(SQLException exception) {
    return "55000".equals(exception.getSQLState())
        && String.valueOf(exception.getMessage()).contains("did not pass the write barrier");
  }
}
