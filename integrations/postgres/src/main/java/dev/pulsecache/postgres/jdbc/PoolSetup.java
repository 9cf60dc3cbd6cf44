package dev.pulsecache.postgres.jdbc;

import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * A transaction that is open when a data source returns a connection. With {@code
 * autoCommit=false}, HikariCP leaves its {@code schema} and {@code connectionInitSql} in one, so a
 * rollback would change the role and schema of every later borrower.
 */
public final class PoolSetup {
  private PoolSetup() {}

  /**
   * Commits an open transaction, or throws if it has changes, which may be an earlier borrower's.
   */
  static void commitSetup(Connection connection) throws SQLException {
    if (!tryCommitSetup(connection)) {
      throw createRefusal();
    }
  }

  /** Commits an open transaction. Returns false, and leaves it open, if it has changes. */
  public static boolean tryCommitSetup(Connection connection) throws SQLException {
    TransactionState state = PostgresDriver.getTransactionState(connection);
    if (state == TransactionState.OPEN && hasChanges(connection)) {
      return false;
    }
    if (state != TransactionState.IDLE) {
      // This also ends a failed transaction, which the server has rolled back already.
      Connections.executeSql(getDriverConnection(connection), "COMMIT");
    }
    return true;
  }

  /**
   * Ends a transaction that may hold the setup, and must not commit. It closes the driver's
   * connection, so that the pool replaces it.
   */
  public static void discardConnection(Connection connection) throws SQLException {
    getDriverConnection(connection).close();
  }

  /** Throws if the open transaction of {@code connection} has changes. */
  static void checkUnchanged(Connection connection) throws SQLException {
    if (hasChanges(connection)) {
      throw createRefusal();
    }
  }

  private static boolean hasChanges(Connection connection) throws SQLException {
    return Connections.queryBoolean(
        getDriverConnection(connection), "pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL");
  }

  /** A pool that sees a statement rolls the transaction back when the connection returns. */
  private static Connection getDriverConnection(Connection connection) throws SQLException {
    return (Connection) PostgresDriver.getPhysicalConnection(connection);
  }

  private static SQLException createRefusal() {
    return new SQLException(
        "the data source returned a connection with uncommitted changes; make the pool commit its"
            + " setup (isolateInternalQueries=true in HikariCP) and roll back returned connections",
        "25001");
  }
}
