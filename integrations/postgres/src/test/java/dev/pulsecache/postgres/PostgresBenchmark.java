package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.store.StoreCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the latency of sequential handler calls with and without tracking. Run it by name. */
final class PostgresBenchmark {
  private static final String INSTANCE = "app-0";
  private static final ReadEndpoint<Request, byte[]> READ =
      ReadEndpoint.of("app.read", Codec.json(Request.class), Codec.bytes());
  private static final WriteEndpoint<Request, String> WRITE =
      WriteEndpoint.of("app.write", Request.class, String.class);

  private final HikariDataSource pool = new HikariDataSource();
  private final PostgresTracker tracker = new PostgresTracker(pool);
  private int nonce;

  /** A new {@code nonce} misses, and names a row for which the instance has no grant yet. */
  record Request(String table, int firstId, int lastId, int nonce) {}

  @Test
  void measureLatency(@TempDir Path directory) throws Exception {
    try (var server = PostgresServer.start();
        var cluster =
            new StoreCluster(directory, 1, Map.of("app", 1), Map.of(), this::registerHandlers);
        pool;
        tracker) {
      pool.setJdbcUrl(server.getUrl());
      createTables();
      for (int round = 0; round < 4; round++) {
        System.out.println(round == 0 ? "warm-up" : "round " + round);
        measureRow(cluster, 1, 100, 5000);
        measureRow(cluster, 2, 1 << 20, 200);
        for (String table : List.of("plain", "tracked")) {
          printLatency(
              table + " write, 100,000 rows",
              1,
              _ -> cluster.call(INSTANCE, WRITE, new Request(table, 3, 100_002, 0)));
        }
      }
    }
  }

  private void createTables() throws SQLException {
    try (Connection connection = pool.getConnection()) {
      executeSql(
          connection,
          """
          CREATE TABLE plain (id int PRIMARY KEY, body bytea);
          ALTER TABLE plain ALTER body SET STORAGE EXTERNAL;
          CREATE TABLE tracked (LIKE plain INCLUDING ALL);
          INSERT INTO plain SELECT id, repeat('x', CASE id WHEN 2 THEN 1 << 20 ELSE 100 END)::bytea
            FROM generate_series(1, 100002) AS id;
          INSERT INTO tracked TABLE plain
          """);
      PostgresSchema.trackTable(connection, "tracked", List.of("id"));
    }
  }

  private void measureRow(StoreCluster cluster, int id, int sizeBytes, int callCount) {
    String suffix = ", " + sizeBytes + " B";
    for (String table : List.of("plain", "tracked")) {
      printLatency(
          table + " read" + suffix,
          callCount,
          _ ->
              assertThat(cluster.call(INSTANCE, READ, new Request(table, id, id, --nonce)))
                  .hasSize(sizeBytes));
      printLatency(
          table + " write" + suffix,
          callCount / 5,
          _ -> cluster.call(INSTANCE, WRITE, new Request(table, id, id, 0)));
    }
    var request = new Request("tracked", id, id, 0);
    cluster.callUntilCached(INSTANCE, READ, request);
    printLatency("hit" + suffix, callCount * 10, _ -> cluster.call(INSTANCE, READ, request));
  }

  private void registerHandlers(Registry registry) {
    registry.addRead(
        READ,
        (context, request) -> {
          SqlFunction<byte[]> query = connection -> readBody(connection, request);
          return request.table().equals("tracked")
              ? tracker.runQuery(context, query)
              : runUntracked(query);
        });
    registry.addWrite(
        WRITE,
        (context, request) -> {
          String sql =
              "UPDATE %s SET body = set_byte(body, 0, 255 - get_byte(body, 0)) WHERE id BETWEEN %d AND %d"
                  .formatted(request.table(), request.firstId(), request.lastId());
          SqlFunction<String> update = connection -> executeSql(connection, sql);
          return request.table().equals("tracked")
              ? tracker.runTransaction(context, update)
              : runUntracked(update);
        });
  }

  private <T> T runUntracked(SqlFunction<T> function) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      return function.apply(connection);
    }
  }

  private static byte[] readBody(Connection connection, Request request) throws SQLException {
    try (var query =
        connection.prepareStatement(
            "SELECT body FROM " + request.table() + " WHERE id IN (?, ?)")) {
      query.setInt(2, request.nonce());
      query.setInt(1, request.firstId());
      var row = query.executeQuery();
      return row.next() ? row.getBytes(1) : new byte[0];
    }
  }

  private static void printLatency(String name, int callCount, IntConsumer call) {
    long[] durationsNs = new long[callCount];
    for (int index = 0; index < callCount; index++) {
      long startNs = System.nanoTime();
      call.accept(index);
      durationsNs[index] = System.nanoTime() - startNs;
    }
    Arrays.sort(durationsNs);
    System.out.printf("  %-30s p50 %,11.1f us%n", name, durationsNs[callCount / 2] / 1e3);
  }
}
