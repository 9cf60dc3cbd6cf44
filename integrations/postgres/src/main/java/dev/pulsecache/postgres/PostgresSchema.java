package dev.pulsecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Installs the schema {@code pulse} and the triggers of tracked tables. */
public final class PostgresSchema {
  private static final Logger logger = LoggerFactory.getLogger(PostgresSchema.class);
  private static final String WARNING_STATE = "01000";

  private PostgresSchema() {}

  /**
   * Tracks {@code table}, so that the database refuses every change to it that skips the barrier.
   * Idempotent. The connection's role must own the table.
   *
   * @param columns the columns by which a {@link Dependency} may select rows, in addition to those
   *     that are tracked already
   */
  public static void trackTable(Connection connection, String table, List<String> columns)
      throws SQLException {
    installSchema(connection);
    try (PreparedStatement tracking =
        connection.prepareStatement("SELECT pulse.track_table(?::regclass, ?)")) {
      tracking.setString(1, table);
      tracking.setArray(2, connection.createArrayOf("text", columns.toArray()));
      tracking.execute();
    }
  }

  /** Creates or upgrades the schema, which by itself affects no table. Idempotent. */
  public static void installSchema(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(readScript());
      for (SQLWarning warning = statement.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        if (WARNING_STATE.equals(warning.getSQLState())) {
          logger.warn("{}", warning.getMessage());
        }
      }
    }
  }

  private static String readScript() {
    try (InputStream script = PostgresSchema.class.getResourceAsStream("schema.sql")) {
      return new String(requireNonNull(script).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
