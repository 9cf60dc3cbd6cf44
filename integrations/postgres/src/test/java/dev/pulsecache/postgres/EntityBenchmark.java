package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.store.StoreCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the throughput of the transactions with which an ORM reads and updates an entity with
 * associations, on tracked and on untracked tables. Run it by name. {@code -Dworkloads} is a
 * pattern that selects workloads.
 */
final class EntityBenchmark {
  private static final String INSTANCE = "app-0";
  private static final int OWNER_COUNT = 100_000;
  private static final int ZIPF_OWNER_COUNT = 10_000;
  private static final int ROUND_COUNT = 15;
  private static final int ROUND_SECONDS = 1;
  private static final int WARMUP_SECONDS = 20;
  private static final ReadEndpoint<Request, String> READ =
      ReadEndpoint.of("app.read", Request.class, String.class);
  private static final WriteEndpoint<Request, String> WRITE =
      WriteEndpoint.of("app.write", Request.class, String.class);
  private static final List<String> QUERIES =
      List.of(
          "select o1_0.id,o1_0.name,o1_0.version from owners o1_0 where o1_0.id=?",
          "select a1_0.owner_id,a1_0.id,a1_0.city from addresses a1_0 where a1_0.owner_id=?",
          "select p1_0.owner_id,p1_0.id,p1_0.name,t1_0.id,t1_0.name from pets p1_0 left join types t1_0 on t1_0.id=p1_0.type_id where p1_0.owner_id=?");

  private enum Workload {
    MISSES(16, 100),
    WRITES(16, 0),
    MIXED(16, 85),
    ONE_ROW(8, 0);

    final int threadCount;
    final int readPercent;

    Workload(int threadCount, int readPercent) {
      this.threadCount = threadCount;
      this.readPercent = readPercent;
    }
  }

  record Request(boolean isTracked, int ownerId) {}

  @AutoClose private final HikariDataSource plainPool = new HikariDataSource();
  @AutoClose private final HikariDataSource trackedPool = new HikariDataSource();
  @AutoClose private final PostgresTracker tracker = new PostgresTracker(trackedPool);
  private final double[] cumulativeWeights =
      IntStream.rangeClosed(1, ZIPF_OWNER_COUNT)
          .mapToDouble(rank -> Math.pow(rank, -0.99))
          .toArray();

  @Test
  void measureWorkloads(@TempDir Path directory) throws Exception {
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    try (var server = PostgresServer.start();
        var cluster =
            new StoreCluster(directory, 1, Map.of("app", 1), Map.of(), this::registerHandlers);
        Connection connection = server.openConnection()) {
      createSchema(server, plainPool, "plain");
      createSchema(server, trackedPool, "tracked");
      PostgresSchema.trackSchema(connection, "tracked");
      for (Workload workload : Workload.values()) {
        if (workload.name().matches(System.getProperty("workloads", ".*"))) {
          var _ = measureRate(cluster, workload, /* isTracked= */ false, ROUND_SECONDS);
          var _ = measureRate(cluster, workload, /* isTracked= */ true, WARMUP_SECONDS);
          for (int round = 0; round < ROUND_COUNT; round++) {
            double plainRate =
                measureRate(cluster, workload, /* isTracked= */ false, ROUND_SECONDS);
            double rate = measureRate(cluster, workload, /* isTracked= */ true, ROUND_SECONDS);
            System.out.printf(
                "%-8s untracked %,6.0f/s  tracked %,6.0f/s  ratio %.2f%n",
                workload, plainRate, rate, rate / plainRate);
          }
        }
      }
    }
  }

  private static void createSchema(PostgresServer server, HikariDataSource pool, String schema)
      throws SQLException {
    pool.setJdbcUrl(server.getUrl() + "&currentSchema=" + schema);
    pool.setMaximumPoolSize(20);
    try (Connection connection = pool.getConnection()) {
      executeSql(
          connection,
          """
          CREATE SCHEMA %s;
          CREATE TABLE types (id int PRIMARY KEY, name text);
          CREATE TABLE owners (id int PRIMARY KEY, name text, version int);
          CREATE TABLE addresses (id int PRIMARY KEY, owner_id int, city text);
          CREATE TABLE pets (id serial PRIMARY KEY, owner_id int, type_id int, name text);
          INSERT INTO types SELECT id, md5(id::text) FROM generate_series(0, 5) AS id;
          INSERT INTO owners SELECT id, md5(id::text), 0 FROM generate_series(0, %d) AS id;
          INSERT INTO addresses SELECT id, id, name FROM owners;
          INSERT INTO pets (owner_id, type_id, name) SELECT id, (id + n) %% 6, name FROM owners, generate_series(1, 2) AS n;
          CREATE INDEX ON addresses (owner_id);
          CREATE INDEX ON pets (owner_id);
          ANALYZE types, owners, addresses, pets
          """
              .formatted(schema, OWNER_COUNT));
    }
  }

  /** Returns calls per second. */
  private double measureRate(
      StoreCluster cluster, Workload workload, boolean isTracked, int durationSeconds)
      throws Exception {
    if (workload == Workload.MISSES) {
      cluster.getInstance(INSTANCE).clearCache(_ -> true).join();
    }
    var callCount = new AtomicInteger();
    long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
    Callable<Boolean> client =
        () -> {
          while (System.nanoTime() < endNs) {
            int callIndex = callCount.getAndIncrement();
            int ownerId =
                switch (workload) {
                  case MISSES -> callIndex % OWNER_COUNT;
                  case WRITES, MIXED -> drawZipfId();
                  case ONE_ROW -> 1;
                };
            boolean isRead = ThreadLocalRandom.current().nextInt(100) < workload.readPercent;
            assertThat(
                    cluster.call(INSTANCE, isRead ? READ : WRITE, new Request(isTracked, ownerId)))
                .startsWith(ownerId + ",");
          }
          return true;
        };
    try (var executor = Executors.newCachedThreadPool()) {
      for (Future<Boolean> result :
          executor.invokeAll(Collections.nCopies(workload.threadCount, client))) {
        result.get();
      }
    }
    return (double) callCount.get() / durationSeconds;
  }

  private int drawZipfId() {
    double weight = ThreadLocalRandom.current().nextDouble(cumulativeWeights[ZIPF_OWNER_COUNT - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index < 0 ? ~index : index;
  }

  private void registerHandlers(Registry registry) {
    registry.addRead(
        READ, (context, request) -> runTransaction(context, request, /* isRead= */ true));
    registry.addWrite(
        WRITE, (context, request) -> runTransaction(context, request, /* isRead= */ false));
  }

  /** As in JPA, an update first loads the entity. */
  private String runTransaction(ReadContext context, Request request, boolean isRead)
      throws SQLException {
    if (!request.isTracked()) {
      context.markUncacheable();
    }
    try (Connection connection =
        request.isTracked()
            ? tracker.wrapConnection(trackedPool.getConnection(), context)
            : plainPool.getConnection()) {
      connection.setReadOnly(isRead);
      connection.setAutoCommit(false);
      var rows = new StringJoiner(";");
      for (String sql : QUERIES) {
        rows.add(TestSql.queryRows(connection, sql, List.of("int:" + request.ownerId())));
      }
      if (!isRead) {
        try (var update =
            connection.prepareStatement("update owners set version=version+1 where id=?")) {
          update.setInt(1, request.ownerId());
          update.executeUpdate();
        }
      }
      connection.commit();
      connection.setAutoCommit(true);
      return rows.toString();
    }
  }
}
