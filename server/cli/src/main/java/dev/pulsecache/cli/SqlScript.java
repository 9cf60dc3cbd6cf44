package dev.pulsecache.cli;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.postgres.ScriptText;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;

/** The SQL of {@code pulse postgres exec}. */
final class SqlScript {
  private static final Pattern COPY_FROM_STDIN =
      Pattern.compile("(?im)(?:^|;)[ \\t]*COPY\\s[^;]*\\sFROM\\s+STDIN\\b[^;]*;?\\s*");

  private final String sql;
  private final boolean readsStandardInput;

  SqlScript(String text) {
    if (ScriptText.containsRollback(text)) {
      throw new InvalidInputException(
          "the SQL contains ROLLBACK, ABORT or PREPARE TRANSACTION, but exec commits it as one transaction; use psql for a dry run");
    }
    sql = ScriptText.removeFinalCommit(text);
    Matcher copy = COPY_FROM_STDIN.matcher(sql);
    readsStandardInput = copy.find();
    if (readsStandardInput
        && (copy.end() < sql.length() || sql.lastIndexOf(';', copy.start()) >= 0)) {
      throw new InvalidInputException(
          "COPY ... FROM STDIN must be the only statement, and its data must be on standard input");
    }
  }

  /** Runs it on a tracked auto-commit connection, and returns the number of changed rows. */
  long commitChanges(Connection connection) throws SQLException, IOException {
    restoreDateOrder(connection);
    connection.setAutoCommit(!readsStandardInput);
    long rowCount =
        readsStandardInput
            ? connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, System.in)
            : runStatements(connection);
    // This also ends a transaction that the text began.
    connection.setAutoCommit(false);
    connection.commit();
    return rowCount;
  }

  /** Restores the default that the JDBC driver overrides. It needs dates in the ISO format. */
  private static void restoreDateOrder(Connection connection) throws SQLException {
    // As in psql, a value that the user gave to the client takes precedence.
    if (connection.getMetaData().getURL().toLowerCase(Locale.ROOT).contains("datestyle")) {
      return;
    }
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          """
          DO $$ BEGIN
            PERFORM set_config('datestyle', entry[1], false) FROM (
              SELECT entry
              FROM pg_db_role_setting, unnest(setconfig) AS assignment, regexp_matches(assignment, '^datestyle=(.*)', 'i') AS entry
              WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
                AND (setrole = 0 OR pg_get_userbyid(setrole) = session_user)
              ORDER BY setrole DESC, setdatabase DESC LIMIT 1) AS entries;
            SET datestyle = ISO;
          END $$
          """);
    }
  }

  /** Prints the rows of each query, and returns the sum of the update counts. */
  private long runStatements(Connection connection) throws SQLException {
    long rowCount = 0;
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getLargeUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        if (hasRows) {
          printRows(statement.getResultSet());
        } else {
          rowCount += statement.getLargeUpdateCount();
        }
      }
    }
    return rowCount;
  }

  private static void printRows(ResultSet rows) throws SQLException {
    while (rows.next()) {
      var line = new StringJoiner("\t");
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        line.add(rows.getString(column));
      }
      System.out.println(line);
    }
  }
}
