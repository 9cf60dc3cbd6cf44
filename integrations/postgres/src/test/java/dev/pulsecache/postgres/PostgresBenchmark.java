package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.store.StoreCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the costs and hit ratios of tracked tables, beside untracked ones. Run it by name. */
final class PostgresBenchmark {
  private static final String INSTANCE = "app-0";
  private static final List<String> SCHEMAS = List.of("plain", "tracked");
  private static final int ROW_COUNT = 100_000;
  private static final ReadEndpoint<Request, String> READ =
      ReadEndpoint.of("app.read", Request.class, String.class);
  private static final WriteEndpoint<Request, String> WRITE =
      WriteEndpoint.of("app.write", Request.class, String.class);

  private enum Operation {
    READ_BY_KEY("SELECT p.name FROM %s.products p WHERE p.id = ?", 1),
    JOIN_ON_KEYS(
        "SELECT p.name, b.name FROM %1$s.products p LEFT JOIN %1$s.brands b ON b.id = p.brand_id WHERE p.id = ?",
        1),
    LIST_OF_100_KEYS(
        "SELECT p.name, b.name FROM %1$s.products p JOIN %1$s.brands b ON b.id = p.brand_id WHERE p.id IN (?"
            + ",?".repeat(99)
            + ")",
        100),
    UPDATE_ROW("UPDATE %s.products SET stock = stock + 1 WHERE id = ?", 1),
    UPDATE_BRAND("UPDATE %s.brands SET name = md5(name) WHERE id = ?", 1),
    UPDATE_ALL_ROWS("UPDATE %s.products SET stock = stock + 1 WHERE id >= ?", 1);

    final String sql;
    final int keyCount;

    Operation(String sql, int keyCount) {
      this.sql = sql;
      this.keyCount = keyCount;
    }
  }

  record Request(String schema, Operation operation, int firstId) {}

  @AutoClose private final HikariDataSource pool = new HikariDataSource();
  @AutoClose private final PostgresTracker tracker = new PostgresTracker(pool);
  private final AtomicInteger handlerRunCount = new AtomicInteger();
  private StoreCluster cluster;

  @Test
  void measureOperations(@TempDir Path directory) throws Exception {
    try (var server = PostgresServer.start();
        var started =
            new StoreCluster(directory, 1, Map.of("app", 1), Map.of(), this::registerHandlers)) {
      cluster = started;
      pool.setJdbcUrl(server.getUrl());
      createTables();
      for (int round = 0; round < 4; round++) {
        System.out.println(round == 0 ? "warm-up" : "round " + round);
        for (String schema : SCHEMAS) {
          measureLatency(READ, schema, Operation.READ_BY_KEY, 5000);
          measureLatency(READ, schema, Operation.JOIN_ON_KEYS, 3000);
          measureLatency(READ, schema, Operation.LIST_OF_100_KEYS, 300);
          measureLatency(WRITE, schema, Operation.UPDATE_ROW, 300);
          measureHotRow(schema);
        }
      }
      for (Operation operation :
          List.of(Operation.READ_BY_KEY, Operation.JOIN_ON_KEYS, Operation.LIST_OF_100_KEYS)) {
        measureHitRatio(operation);
      }
      for (String schema : SCHEMAS) {
        measureLatency(WRITE, schema, Operation.UPDATE_ALL_ROWS, 1);
      }
    }
  }

  private void createTables() throws SQLException {
    try (Connection connection = pool.getConnection()) {
      for (String schema : SCHEMAS) {
        executeSql(
            connection,
            """
            CREATE SCHEMA %1$s;
            CREATE TABLE %1$s.brands (id bigint PRIMARY KEY, name text);
            CREATE TABLE %1$s.products (id bigint PRIMARY KEY, brand_id bigint REFERENCES %1$s.brands, name text, stock int);
            INSERT INTO %1$s.brands SELECT id, md5(id::text) FROM generate_series(0, %2$d) AS id;
            INSERT INTO %1$s.products SELECT id, id, repeat('x', 100), 0 FROM %1$s.brands;
            ANALYZE
            """
                .formatted(schema, ROW_COUNT));
      }
      PostgresSchema.trackSchema(connection, "tracked");
    }
  }

  /** Each call uses other rows, so a read misses and needs new grants. */
  private void measureLatency(
      Endpoint<Request, String> endpoint, String schema, Operation operation, int callCount) {
    cluster.getInstance(INSTANCE).clearCache(_ -> true).join();
    long[] durationsNs = new long[callCount];
    for (int index = 0; index < callCount; index++) {
      long startNs = System.nanoTime();
      String rowCount =
          cluster.call(
              INSTANCE, endpoint, new Request(schema, operation, index * operation.keyCount));
      durationsNs[index] = System.nanoTime() - startNs;
      assertThat(Integer.parseInt(rowCount)).isGreaterThanOrEqualTo(operation.keyCount);
    }
    Arrays.sort(durationsNs);
    System.out.printf(
        "  %-8s %-17s p50 %,11.0f us%n", schema, operation, durationsNs[callCount / 2] / 1e3);
  }

  private void measureHotRow(String schema) {
    var commitCount = new AtomicInteger();
    long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
    try (var executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < 8; index++) {
        executor.execute(
            () -> {
              while (System.nanoTime() < endNs) {
                cluster.call(INSTANCE, WRITE, new Request(schema, Operation.UPDATE_ROW, 1));
                commitCount.incrementAndGet();
              }
            });
      }
    }
    System.out.printf("  %-8s 8 writers, one row %,12d commits/s%n", schema, commitCount.get() / 2);
  }

  /** Reads 200 warm requests 200 times a second, beside five unrelated writes a second. */
  private void measureHitRatio(Operation operation) {
    List<Request> requests =
        IntStream.range(0, 200)
            .mapToObj(index -> new Request("tracked", operation, index * operation.keyCount))
            .toList();
    requests.forEach(request -> cluster.callUntilCached(INSTANCE, READ, request));
    handlerRunCount.set(0);
    int readCount = 1000;
    for (int index = 0; index < readCount; index++) {
      if (index % 40 == 0) {
        Operation write = index % 80 == 0 ? Operation.UPDATE_ROW : Operation.UPDATE_BRAND;
        cluster.call(INSTANCE, WRITE, new Request("tracked", write, ROW_COUNT - index));
      }
      cluster.call(
          INSTANCE, READ, requests.get(ThreadLocalRandom.current().nextInt(requests.size())));
      LockSupport.parkNanos(5_000_000);
    }
    System.out.printf(
        "%-17s hits %.1f%%%n", operation, 100 - 100.0 * handlerRunCount.get() / readCount);
  }

  private void registerHandlers(Registry registry) {
    registry.addRead(
        READ,
        (context, request) -> {
          handlerRunCount.incrementAndGet();
          SqlFunction<String> query = connection -> runOperation(connection, request);
          return request.schema().equals("tracked")
              ? tracker.runQuery(context, query)
              : runUntracked(query);
        });
    registry.addWrite(
        WRITE,
        (context, request) -> {
          SqlFunction<String> update = connection -> runOperation(connection, request);
          return request.schema().equals("tracked")
              ? tracker.runTransaction(context, update)
              : runUntracked(
                  connection -> {
                    connection.setAutoCommit(false);
                    String rowCount = update.apply(connection);
                    connection.commit();
                    return rowCount;
                  });
        });
  }

  private String runUntracked(SqlFunction<String> function) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      return function.apply(connection);
    }
  }

  /** Returns the number of rows. */
  private static String runOperation(Connection connection, Request request) throws SQLException {
    try (var statement =
        connection.prepareStatement(request.operation().sql.formatted(request.schema()))) {
      for (int index = 0; index < request.operation().keyCount; index++) {
        statement.setLong(index + 1, request.firstId() + (long) index);
      }
      if (!statement.execute()) {
        return String.valueOf(statement.getUpdateCount());
      }
      int rowCount = 0;
      for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
        rowCount += rows.getString(1).isEmpty() ? 0 : 1;
      }
      return String.valueOf(rowCount);
    }
  }
}
