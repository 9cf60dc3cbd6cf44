package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A server, a store and two instances. Each test starts with a new tracked table {@code prices}.
 */
abstract class TrackerTestBase {
  static final String READER = "app-0";
  static final String WRITER = "app-1";
  static final String REFUSAL = "did not pass the write barrier";
  static final ReadEndpoint<Query, String> QUERY =
      ReadEndpoint.of("app.query", Query.class, String.class);
  static final WriteEndpoint<String, String> EXECUTE =
      WriteEndpoint.of("app.execute", String.class, String.class);

  @AutoClose static PostgresServer server;
  @AutoClose static PostgresTracker tracker;
  @AutoClose static StoreCluster cluster;

  /** A plain connection, like that of psql. */
  @AutoClose Connection connection;

  /** Runs {@code setupSql}, declares one dependency and runs {@code sql}. No column: the table. */
  record Query(String url, String setupSql, String sql, String table, String column, String value) {
    Query(String sql, String table, String column, Object value) {
      this(server.getUrl(), "", sql, table, column, value.toString());
    }

    Query withSession(String newUrl, String newSetupSql) {
      return new Query(newUrl, newSetupSql, sql, table, column, value);
    }
  }

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    server = PostgresServer.start();
    var dataSource = new PGSimpleDataSource();
    dataSource.setUrl(server.getUrl());
    tracker = new PostgresTracker(dataSource);
    cluster =
        new StoreCluster(
            directory, 1, Map.of("app", 2), Map.of(), TrackerTestBase::registerHandlers);
  }

  private static void registerHandlers(Registry registry) {
    registry.addRead(
        QUERY,
        (context, query) -> {
          Dependency dependency =
              query.column().isEmpty()
                  ? Dependency.onTable(query.table())
                  : Dependency.onRows(query.table(), query.column(), query.value());
          try (Connection session = DriverManager.getConnection(query.url())) {
            executeSql(session, query.setupSql());
            tracker.declareDependencies(context, session, List.of(dependency));
            return executeSql(session, query.sql());
          }
        });
    registry.addWrite(
        EXECUTE,
        (context, sql) -> tracker.runTransaction(context, session -> executeSql(session, sql)));
  }

  @BeforeEach
  void createTable() throws SQLException {
    cluster.getInstance(READER).clearCache(_ -> true).join();
    connection = server.openConnection();
    executeSql(
        connection,
        """
        DROP SCHEMA IF EXISTS pulse, public CASCADE;
        CREATE SCHEMA public;
        CREATE TABLE prices (id int PRIMARY KEY, category text, cents int);
        INSERT INTO prices VALUES (1, 'fruit', 100), (2, 'dairy', 200)
        """);
    PostgresSchema.trackTable(connection, "prices", List.of("id", "category"));
  }

  static Query createPriceQuery(int id) {
    return new Query("SELECT cents FROM prices WHERE id = " + id, "prices", "id", id);
  }

  static String readPrice(int id) {
    return runQuery(createPriceQuery(id));
  }

  static String runQuery(Query query) {
    return cluster.call(READER, QUERY, query);
  }

  @CanIgnoreReturnValue
  static String cacheQuery(Query query) {
    return cluster.callUntilCached(READER, QUERY, query);
  }

  static boolean isCached(Query query) {
    return cluster.isCached(READER, QUERY, query);
  }

  static void commitSql(String sql) {
    cluster.call(WRITER, EXECUTE, sql);
  }

  /** Runs {@code sql} on {@link #connection} and stops between the barrier and the commit. */
  @CanIgnoreReturnValue
  CommitBarrier prepareTransaction(String sql) throws SQLException {
    connection.setAutoCommit(false);
    executeSql(connection, sql);
    return cluster.evaluate(
        WRITER, context -> tracker.prepareCommit(context, connection).orElseThrow());
  }
}
