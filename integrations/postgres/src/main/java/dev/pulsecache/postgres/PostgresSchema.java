package dev.pulsecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.session.Session;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Installs the schema {@code pulse} and the triggers of tracked tables. */
public final class PostgresSchema {
  private static final int VERSION = Session.SCHEMA_VERSION;
  private static final int MIN_USABLE_VERSION = 4;
  private static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";
  private static final List<String> SCRIPT_NAMES =
      List.of(
          "schema.sql",
          "lease.sql",
          "privileges.sql",
          "catalog.sql",
          "writers.sql",
          "tracking.sql",
          "settings.sql",
          "migrations.sql",
          "readers.sql",
          "ddl.sql");

  private PostgresSchema() {}

  /**
   * Tracks {@code table}, so that the database refuses every change to it that skips the barrier.
   * Installs or upgrades the schema if necessary. Idempotent. The connection's role must own the
   * table.
   *
   * @param columns the columns by which queries select rows, in addition to the indexed ones and
   *     those that are tracked already
   */
  public static void trackTable(Connection connection, String table, List<String> columns)
      throws SQLException {
    installIfOutdated(connection);
    Connections.queryText(
        connection,
        "SELECT pulse.track_table(?::regclass, ?)",
        table,
        columns.toArray(String[]::new));
  }

  /** Tracks each table of {@code schema} that can be tracked, and returns their names. */
  public static List<String> trackSchema(Connection connection, String schema) throws SQLException {
    installIfOutdated(connection);
    List<String> tables =
        Connections.queryColumn(
            connection,
            """
            SELECT oid::regclass::text FROM pg_catalog.pg_class
            WHERE relnamespace = ?::regnamespace AND pulse.is_trackable(oid)
              AND NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid = oid)
            ORDER BY relname
            """,
            schema);
    for (String table : tables) {
      trackTable(connection, table, List.of());
    }
    return tables;
  }

  /** Returns a line about the database, and one about each tracked table and its key columns. */
  public static List<String> describeTracking(Connection connection) throws SQLException {
    checkVersion(connection);
    return Connections.queryColumn(
        connection,
        """
        SELECT concat_ws('; ', CASE
            WHEN NOT is_enforced THEN 'The database is detached'
            WHEN is_detached THEN 'Detaching has begun; "pulse postgres detach" completes it'
            WHEN binding.cluster_id IS NULL THEN 'The database attaches to the first cluster that uses it'
            ELSE 'The database is attached to cluster ' || to_hex(binding.cluster_id) END,
          'not cached: ' || (pulse.get_session(true)).problem,
          CASE WHEN pulse.get_version() < ? THEN 'not cached until "pulse postgres install" upgrades the schema' END)
        FROM pulse.installation, pulse.binding
        UNION ALL
        (SELECT concat(relation, ' (', array_to_string(column_names, ', '), ')',
                       '; not cached: ' || pulse.find_table_problem(relation))
         FROM pulse.tracked_tables ORDER BY 1)
        """,
        VERSION);
  }

  /** Returns what to declare so that every role gets hits, unless that is declared already. */
  public static Optional<String> findMissingDeclaration(Connection connection) throws SQLException {
    return getVersion(connection) != VERSION
        ? Optional.empty()
        : Optional.ofNullable(
            Connections.queryText(connection, "SELECT pulse.find_missing_role_declaration()"));
  }

  private static void installIfOutdated(Connection connection) throws SQLException {
    if (!hasUsableVersion(connection)) {
      installSchema(connection);
    }
  }

  /**
   * Creates or upgrades the schema, which by itself tracks no table, and pins the settings on which
   * results depend. Only later sessions get those. Idempotent.
   */
  public static void installSchema(Connection connection) throws SQLException {
    int version = getVersion(connection);
    if (version > VERSION) {
      throw new SQLException(
          "the schema pulse has version %d, but this release supports only %d"
              .formatted(version, VERSION));
    }
    // One block is one transaction, even in auto-commit mode.
    String script =
        SCRIPT_NAMES.stream().map(PostgresSchema::readScript).collect(Collectors.joining());
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("DO $block$ BEGIN EXECUTE $script$" + script + "$script$; END $block$");
      statement.execute("SELECT pulse.record_earlier_transactions()");
    } catch (SQLException e) {
      throw describeInstallationFailure(e);
    }
  }

  /** Omits the context of the server's message, which quotes the whole script. */
  private static SQLException describeInstallationFailure(SQLException failure)
      throws SQLException {
    String message = PostgresDriver.formatMessage(failure);
    if (INSUFFICIENT_PRIVILEGE_STATE.equals(failure.getSQLState())) {
      message =
          message.lines().findFirst().orElse("")
              + ". Run \"pulse postgres install\" as a superuser, because event triggers track DDL. The owner of a table can then track it.";
    }
    return new SQLException("cannot install the schema pulse: " + message, failure.getSQLState());
  }

  /** Throws unless the schema is installed in a usable version. */
  static void checkVersion(Connection connection) throws SQLException {
    if (!hasUsableVersion(connection)) {
      throw new SQLException(Session.INSTALLATION_HINT);
    }
  }

  private static boolean hasUsableVersion(Connection connection) throws SQLException {
    int version = getVersion(connection);
    // A restore from "pg_dump --schema-only" leaves the tables empty.
    return version >= MIN_USABLE_VERSION
        && version <= VERSION
        && Connections.queryBoolean(
            connection,
            "num_nulls(to_regclass('pulse.installation'), to_regclass('pulse.binding'), to_regclass('pulse.tracked_tables')) = 0")
        && Connections.queryBoolean(
            connection, "EXISTS (SELECT FROM pulse.installation, pulse.binding)");
  }

  /** Returns 0 for version 1 too, which had no number. */
  private static int getVersion(Connection connection) throws SQLException {
    return Connections.queryBoolean(connection, "to_regprocedure('pulse.get_version()') IS NULL")
        ? 0
        : Integer.parseInt(
            requireNonNull(Connections.queryText(connection, "SELECT pulse.get_version()")));
  }

  private static String readScript(String name) {
    try (InputStream script = PostgresSchema.class.getResourceAsStream(name)) {
      return new String(requireNonNull(script).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
