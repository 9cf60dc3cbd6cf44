package dev.pulsecache.postgres.jdbc;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.postgres.SqlFunction;
import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** JDBC steps that several classes share. */
public final class Connections {
  /** The timeout of the tracker's background queries. */
  public static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  public static final String LOCK_TIMEOUT_STATE = "55P03";

  private Connections() {}

  public static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the first column of the first row as text, or null. */
  @CanIgnoreReturnValue
  public static @Nullable String queryText(Connection connection, String sql, Object... parameters)
      throws SQLException {
    List<String> values = queryColumn(connection, sql, parameters);
    return values.isEmpty() ? null : values.getFirst();
  }

  public static long queryLong(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return Long.parseLong(requireNonNull(queryText(connection, sql, parameters)));
  }

  public static List<String> queryColumn(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        query.setObject(index + 1, parameters[index]);
      }
      try (ResultSet rows = query.executeQuery()) {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
          values.add(rows.getString(1));
        }
        return values;
      }
    }
  }

  public static boolean queryBoolean(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return "t"
        .equals(queryText(connection, "SELECT CASE WHEN " + sql + " THEN 't' END", parameters));
  }

  /**
   * Borrows a connection for the application's code, and returns it without a transaction, in the
   * mode in which it came. Some pools neither end transactions nor reset that mode.
   */
  @CanIgnoreReturnValue
  public static <T> T useConnection(
      DataSource dataSource, boolean isAutoCommit, SqlFunction<T> function) throws SQLException {
    List<T> fallbacks = new ArrayList<>();
    try (Connection connection = dataSource.getConnection()) {
      if (PostgresDriver.getTransactionState(connection) == TransactionState.OPEN
          && !DataSources.isUniform(dataSource)) {
        // A data source may begin a transaction for each borrower, to select a tenant by SET LOCAL.
        PoolSetup.checkUnchanged(connection);
        return useInMode(
            connection,
            /* isAutoCommit= */ false,
            _ -> joinTransaction(connection, isAutoCommit, function, fallbacks::add));
      }
      PoolSetup.commitSetup(connection);
      return useInMode(connection, isAutoCommit, function);
    } catch (SQLException e) {
      if (fallbacks.isEmpty()) {
        throw e;
      }
      return fallbacks.getFirst();
    }
  }

  /**
   * A rollback could undo the setup of a pool beneath the data source, so the transaction commits
   * or the connection is discarded.
   *
   * @param fallbackListener gets the result of a query that has caught an error, which stays valid
   */
  private static <T> T joinTransaction(
      Connection connection,
      boolean isAutoCommit,
      SqlFunction<T> function,
      Consumer<T> fallbackListener)
      throws SQLException {
    var hasReturned = new AtomicBoolean();
    try (SqlCloseable _ = () -> endJoinedTransaction(connection, isAutoCommit, hasReturned.get())) {
      T result = function.apply(connection);
      hasReturned.set(true);
      if (isAutoCommit
          && PostgresDriver.getTransactionState(connection) == TransactionState.FAILED) {
        fallbackListener.accept(result);
      }
      return result;
    }
  }

  /** A connection is also idle after a commit that has failed. */
  private static void endJoinedTransaction(
      Connection connection, boolean isAutoCommit, boolean hasReturned) throws SQLException {
    TransactionState state = PostgresDriver.getTransactionState(connection);
    if ((hasReturned && state == TransactionState.IDLE)
        || (isAutoCommit
            && state == TransactionState.OPEN
            && PoolSetup.tryCommitSetup(connection))) {
      return;
    }
    PoolSetup.discardConnection(connection);
    throw new SQLException(
        "closed the connection, because a transaction that the data source began cannot commit; make the pool commit its setup, and change rows only in runTransaction",
        "08003");
  }

  /** Sets the mode, rolls back what {@code function} leaves open, and restores the mode. */
  @CanIgnoreReturnValue
  public static <T> T useInMode(
      Connection connection, boolean isAutoCommit, SqlFunction<T> function) throws SQLException {
    boolean wasAutoCommit = connection.getAutoCommit();
    connection.setAutoCommit(isAutoCommit);
    try (SqlCloseable _ = () -> resetConnection(connection, wasAutoCommit)) {
      return function.apply(connection);
    }
  }

  /**
   * Borrows a connection for the tracker's own queries in auto-commit mode. Fails if the server is
   * silent for {@code timeout}. The server does not notice that, so a statement that can wait for a
   * lock needs a shorter {@code lock_timeout}.
   */
  @CanIgnoreReturnValue
  public static <T> T useConnectionWithTimeout(
      DataSource dataSource, Duration timeout, SqlFunction<T> function) throws SQLException {
    return useAndClose(dataSource.getConnection(), timeout, function);
  }

  /** Like {@link #useConnectionWithTimeout}, but also limits the wait for an exhausted pool. */
  public static <T> T usePoolWithTimeout(DataSource pool, Duration timeout, SqlFunction<T> function)
      throws SQLException {
    var borrowed = new CompletableFuture<Connection>();
    Thread.startVirtualThread(
        () -> {
          try {
            Connection connection = pool.getConnection();
            if (!borrowed.complete(connection)) {
              connection.close();
            }
          } catch (SQLException | RuntimeException e) {
            borrowed.completeExceptionally(e);
          }
        });
    Connection connection;
    try {
      connection = borrowed.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).join();
    } catch (CompletionException e) {
      throw new SQLException("the pool has given no connection within " + timeout, e.getCause());
    }
    return useAndClose(connection, timeout, function);
  }

  private static <T> T useAndClose(Connection connection, Duration timeout, SqlFunction<T> function)
      throws SQLException {
    try (connection) {
      int previousTimeoutMs = connection.getNetworkTimeout();
      connection.setNetworkTimeout(Runnable::run, (int) timeout.toMillis());
      try (SqlCloseable _ = () -> connection.setNetworkTimeout(Runnable::run, previousTimeoutMs)) {
        PoolSetup.commitSetup(connection);
        return useInMode(connection, /* isAutoCommit= */ true, function);
      }
    }
  }

  /** Avoids the pool if it can, since all its borrowers may be waiting for a second connection. */
  public static <T> T useSecondConnection(DataSource pool, SqlFunction<T> function)
      throws SQLException {
    Connection unpooled = DataSources.tryOpenUnpooled(pool);
    return useAndClose(unpooled != null ? unpooled : pool.getConnection(), QUERY_TIMEOUT, function);
  }

  /** Rolls back any open transaction, and sets the mode. */
  public static void resetConnection(Connection connection, boolean isAutoCommit)
      throws SQLException {
    if (!connection.getAutoCommit()) {
      connection.rollback();
    }
    connection.setAutoCommit(isAutoCommit);
  }

  /** Cleanup for try-with-resources, whose failure must not hide an earlier one. */
  @FunctionalInterface
  public interface SqlCloseable extends AutoCloseable {
    @Override
    void close() throws SQLException;
  }
}
