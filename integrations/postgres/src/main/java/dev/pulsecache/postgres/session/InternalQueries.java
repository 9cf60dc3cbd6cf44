package dev.pulsecache.postgres.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.Parameter;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.protocol.UnsavedReason;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the tracker's own queries on an application's connection. Their local settings are undone,
 * and their failure leaves the application's transaction usable. Not thread-safe.
 */
public final class InternalQueries {
  private static final String SAVEPOINT = "SAVEPOINT pulse;";
  private static final String ROLLBACK = "ROLLBACK TO pulse;RELEASE pulse";

  /** Sent by {@code pulse.check_session}. */
  private static final String SESSION_CHANGED_STATE = "01PC1";

  public final Object physicalConnection;

  private final Connection connection;
  private final int timeoutSeconds;
  private final boolean isAutoCommit;

  @FunctionalInterface
  public interface RowReader {
    void readRow(ResultSet row) throws SQLException, UncacheableException;
  }

  /** {@code timeoutSeconds} is that of the application's statement, or 0. */
  public InternalQueries(Connection connection, int timeoutSeconds) throws SQLException {
    TransactionState state = PostgresDriver.getTransactionState(connection);
    if (state == TransactionState.FAILED) {
      throw new SQLException("the transaction has failed", "25P02");
    }
    this.connection = connection;
    this.physicalConnection = PostgresDriver.getPhysicalConnection(connection);
    this.timeoutSeconds = timeoutSeconds;
    this.isAutoCommit = connection.getAutoCommit() && state == TransactionState.IDLE;
  }

  /** Returns whether each statement gets its own transaction, and so its own snapshot. */
  public boolean isAutoCommit() {
    return isAutoCommit;
  }

  /**
   * Returns a query with the rows of {@code query}, for {@link #checkSession}. The planner would
   * omit a check in {@code WHERE} from a query that it proves to be empty.
   */
  public String addSessionCheck(String query, Session session) {
    return addOffset(
        query, formatCheck(session, "(SELECT installation FROM pulse.installation LIMIT 1)"));
  }

  /** Checks only what can change once a query of the same transaction has passed the full check. */
  public String addTransactionCheck(String query, Session session) {
    return addOffset(
        query,
        "CASE WHEN pg_is_in_recovery() OR pg_current_xact_id_if_assigned() IS NOT NULL OR "
            + Session.ROLE_HASH_SQL
            + " <> "
            + session.roleHash()
            + " THEN "
            + formatCheck(session, "NULL")
            + " END");
  }

  private String formatCheck(Session session, String installation) {
    return "pulse.check_session('"
        + session.hash()
        + "', "
        + isAutoCommit
        + ", "
        + installation
        + ")";
  }

  private static String addOffset(String query, String offset) {
    return "SELECT * FROM (" + query + ") AS pulse_query OFFSET (SELECT " + offset + ")";
  }

  /** Throws if a query of {@link #addSessionCheck} ran in a session other than the expected one. */
  public static void checkSession(Statement statement) throws SQLException, UncacheableException {
    for (SQLWarning warning = statement.getWarnings();
        warning != null;
        warning = warning.getNextWarning()) {
      if (SESSION_CHANGED_STATE.equals(warning.getSQLState())) {
        statement.clearWarnings();
        throw new UncacheableException(
            UnsavedReason.UNTRACKED_SESSION, String.valueOf(warning.getMessage()));
      }
    }
  }

  /** Runs queries that are separated by semicolons in one round trip, with one reader each. */
  public void execute(String sql, List<Parameter> parameters, List<RowReader> readers)
      throws SQLException, UncacheableException {
    executeQueries(sql, parameters, readers, /* hasSavepoint= */ !isAutoCommit);
  }

  /**
   * Like {@link #execute}, for a query that changes no setting and whose locks may stay. As the
   * first of its transaction it needs no savepoint, since a rollback then loses nothing.
   */
  public void executeKeyQuery(String sql, List<Parameter> parameters, RowReader reader)
      throws SQLException, UncacheableException {
    boolean isOpen = PostgresDriver.getTransactionState(connection) != TransactionState.IDLE;
    executeQueries(sql, parameters, List.of(reader), /* hasSavepoint= */ isOpen);
  }

  private void executeQueries(
      String sql, List<Parameter> parameters, List<RowReader> readers, boolean hasSavepoint)
      throws SQLException, UncacheableException {
    try (PreparedStatement statement =
        prepareStatement(hasSavepoint ? addSavepoint(sql) : sql, parameters)) {
      boolean hasRows = executeStatement(statement, hasSavepoint);
      checkSession(statement);
      for (RowReader reader : readers) {
        for (ResultSet rows = skipToRows(statement, hasRows); rows.next(); ) {
          reader.readRow(rows);
        }
        hasRows = statement.getMoreResults();
      }
    }
  }

  private static ResultSet skipToRows(Statement statement, boolean isAtRows) throws SQLException {
    boolean hasRows = isAtRows;
    while (!hasRows && statement.getUpdateCount() >= 0) {
      hasRows = statement.getMoreResults();
    }
    return statement.getResultSet();
  }

  /** Runs {@code sql}, and returns the details of its messages that have the text {@code title}. */
  public List<String> collectMessages(String sql, List<Parameter> parameters, String title)
      throws SQLException, UncacheableException {
    // With preferQueryMode=simple, each statement would be a transaction by itself.
    String script = isAutoCommit ? "BEGIN;" + sql + ";ROLLBACK" : addSavepoint(sql);
    try (PreparedStatement statement = prepareStatement(script, parameters)) {
      executeStatement(statement, /* hasSavepoint= */ !isAutoCommit);
      checkSession(statement);
      List<String> details = new ArrayList<>();
      for (SQLWarning warning = statement.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        String detail = PostgresDriver.findDetail(warning);
        if (detail != null && title.equals(warning.getMessage())) {
          details.add(detail);
        }
      }
      return details;
    }
  }

  private static String addSavepoint(String sql) {
    return SAVEPOINT + sql + ";" + ROLLBACK;
  }

  private PreparedStatement prepareStatement(String sql, List<Parameter> parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    try {
      statement.setQueryTimeout(timeoutSeconds);
      statement.setFetchSize(0);
      for (int index = 0; index < parameters.size(); index++) {
        parameters.get(index).bind(statement, index + 1);
      }
      return statement;
    } catch (SQLException e) {
      statement.close();
      throw e;
    }
  }

  @CanIgnoreReturnValue
  private boolean executeStatement(PreparedStatement statement, boolean hasSavepoint)
      throws SQLException {
    try {
      return statement.execute();
    } catch (SQLException e) {
      if (PostgresDriver.getTransactionState(connection) == TransactionState.FAILED) {
        Connections.executeSql(connection, hasSavepoint ? ROLLBACK : "ROLLBACK");
      }
      throw e;
    }
  }
}
