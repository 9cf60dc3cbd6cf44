package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;

import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.store.StoreCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prints the transactions that idle instances cause, and the effect of a failure of the poller. Run
 * it by name. Each instance has two connections, and the server permits 100.
 */
final class PollBenchmark {
  /** Statistics of a session that has become idle reach the view within 10 s. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(11);

  private static final Duration IDLE_TIME = Duration.ofSeconds(15);
  private static final Duration FAULT_TIME = Duration.ofSeconds(6);
  private static final String COUNT_SQL =
      "SELECT xact_commit + xact_rollback FROM pg_stat_database WHERE datname = current_database()";

  private final List<PooledInstance> instances = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void measureIdleInstances(int instanceCount, @TempDir Path directory) throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Connection admin = server.openConnection();
        var cluster =
            new StoreCluster(
                directory,
                1,
                Map.of("app", instanceCount),
                Map.of(),
                TrackerTestBase::registerHandlers)) {
      executeSql(admin, "CREATE TABLE prices (id int PRIMARY KEY, cents int)");
      PostgresSchema.trackTable(admin, "prices", List.of());
      for (int index = 0; index < instanceCount; index++) {
        instances.add(new PooledInstance(cluster, "app-" + index, server.getUrl()));
      }
      instances.forEach(PooledInstance::cacheResult);
      Thread.sleep(SETTLING_TIME);
      instances.forEach(instance -> instance.borrowCount.set(0));
      long initialCount = Connections.queryLong(admin, COUNT_SQL);
      Thread.sleep(IDLE_TIME);
      System.out.printf(
          "%d idle instances: %.1f transactions/s%n",
          instanceCount,
          (Connections.queryLong(admin, COUNT_SQL) - initialCount)
              / (double) IDLE_TIME.toSeconds());
      for (int round = 0; round < Math.min(3, instanceCount / 2 - 1); round++) {
        failPoller(/* isPaused= */ true);
        failPoller(/* isPaused= */ false);
      }
      instances.forEach(PooledInstance::close);
    }
  }

  private void failPoller(boolean isPaused) throws SQLException, InterruptedException {
    PooledInstance poller =
        instances.stream()
            .max(Comparator.comparingLong(instance -> instance.borrowCount.get()))
            .orElseThrow();
    instances.remove(poller);
    instances.forEach(PooledInstance::cacheResult);
    instances.forEach(instance -> instance.borrowCount.set(0));
    try (Connection _ = poller.pool.getConnection()) {
      if (!isPaused) {
        poller.tracker.close();
      }
      Thread.sleep(FAULT_TIME);
      System.out.printf(
          "After the poller %s: %d of %d instances queried the database, and %d kept their result%n",
          isPaused ? "blocked" : "exited",
          instances.stream().filter(instance -> instance.borrowCount.get() > 0).count(),
          instances.size(),
          instances.stream().filter(PooledInstance::hasResult).count());
    }
    poller.close();
  }
}
