package dev.pulsecache.bench.database;

import dev.pulsecache.bench.service.PostgresTable;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.postgres.PostgresSchema;
import dev.pulsecache.postgres.SqlFunction;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.workload.TableSpec;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Creates, loads and reads a workload's tables through the superuser's {@code url}. */
record DatabaseRows(List<PostgresTable> tables, String url) {
  /** The services' role. It has no privilege beyond those that their statements need. */
  static final String ROLE = "workload";

  private static final int ROWS_PER_BATCH = 5000;

  /** Creates the tables with their {@code stored_rows}. */
  void createTables() throws IOException, InterruptedException {
    executeSql("CREATE ROLE " + ROLE + " LOGIN");
    for (PostgresTable table : tables) {
      executeSql(
          "%s; GRANT SELECT, INSERT, UPDATE ON %s TO %s"
              .formatted(table.formatDefinition(), table.getQuotedName(), ROLE));
    }
    // An empty table is not analyzed, because the planner would then scan it while it grows.
    ConcurrentTasks.runAll(
        tables.stream().filter(table -> table.getSpec().storedKeys().getKeyCount() > 0).toList(),
        table -> useConnection(connection -> loadTable(connection, table)));
    executeSql("CHECKPOINT");
  }

  /** Follows "Adopt a table" of docs/guides/postgresql.md. */
  void trackTables() throws IOException {
    var _ = useConnection(connection -> PostgresSchema.trackSchema(connection, "public"));
    executeSql("ALTER DATABASE postgres SET pulse.trust_role_changes = on");
  }

  /**
   * Passes each row to {@code consumer}, except the loaded ones that are unchanged. Returns a
   * failure for each table that lacks a loaded row.
   */
  List<String> readChangedRows(Consumer<Event.FinalRow> consumer)
      throws IOException, InterruptedException {
    return ConcurrentTasks.runAll(
            tables, table -> useConnection(connection -> scanTable(connection, table, consumer)))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private static PostgresTable loadTable(Connection connection, PostgresTable table)
      throws SQLException {
    long rowCount = table.getSpec().storedKeys().getKeyCount();
    for (long start = 0; start < rowCount; start += ROWS_PER_BATCH) {
      table.insertInitialRows(connection, start, Math.min(rowCount, start + ROWS_PER_BATCH));
    }
    Connections.executeSql(connection, "VACUUM ANALYZE " + table.getQuotedName());
    return table;
  }

  private static List<String> scanTable(
      Connection connection, PostgresTable table, Consumer<Event.FinalRow> consumer)
      throws SQLException {
    TableSpec spec = table.getSpec();
    var loadedCount = new AtomicLong();
    connection.setAutoCommit(false);
    table.scanRows(
        connection,
        row -> {
          if (spec.storedKeys().containsKey(row.row().key())) {
            loadedCount.incrementAndGet();
          }
          if (!spec.isUnchangedStoredRow(row.row().key(), row.version(), row.value())) {
            consumer.accept(row);
          }
        });
    long expectedCount = spec.storedKeys().getKeyCount();
    return loadedCount.get() == expectedCount
        ? List.of()
        : List.of(
            "table %s has %d of its %d loaded rows"
                .formatted(spec.name(), loadedCount.get(), expectedCount));
  }

  private void executeSql(String sql) throws IOException {
    var _ =
        useConnection(
            connection -> {
              Connections.executeSql(connection, sql);
              return sql;
            });
  }

  private <T> T useConnection(SqlFunction<T> function) throws IOException {
    try (Connection connection = DriverManager.getConnection(url + "&reWriteBatchedInserts=true")) {
      return function.apply(connection);
    } catch (SQLException e) {
      throw new IOException("PostgreSQL at " + url + " failed: " + e.getMessage(), e);
    }
  }
}
