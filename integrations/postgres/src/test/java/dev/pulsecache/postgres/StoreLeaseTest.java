package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.generation.RecoveryEpoch;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.StoreClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** Another incarnation of the store commits only after the results of the holder have expired. */
final class StoreLeaseTest extends TrackerTestBase {
  private static final String PRICE_SQL = "SELECT cents FROM prices WHERE id = 1";
  private static final String UPDATE = "UPDATE prices SET cents = 5";

  private static StoreCluster startCluster(Path directory) {
    return new StoreCluster(
        directory,
        1,
        Map.of("app", 1),
        Map.of("lease", DEFAULT_LEASE),
        TrackerTestBase::registerHandlers);
  }

  @Test
  void readIsFreshAfterCopyOfRunningStoreAdvancesFirst(@TempDir Path directory)
      throws SQLException {
    PGSimpleDataSource dataSource = StoreCopyTest.createDatabase(connection, "copied");
    PGSimpleDataSource readerPool = createDataSource(dataSource.getUrl());
    readerPool.setUser("reader");
    try (StoreCluster copy = startCluster(directory);
        Connection session = dataSource.getConnection();
        var reader = new PostgresTracker(readerPool);
        var writer = new PostgresTracker(dataSource)) {
      executeSql(session, "CREATE ROLE reader LOGIN; GRANT SELECT ON prices TO reader");
      StoreCopyTest.restartStore(copy);
      int script = addQueryScript(reader, PRICE_SQL);
      cluster.callUntilCached(READER, SCRIPT, script);
      // The original keeps polling, but cannot advance.
      executeSql(
          session,
          "SET pulse.is_installing = on; REVOKE ALL ON FUNCTION pulse.renew_lease FROM PUBLIC; RESET pulse.is_installing");
      long sourceId = Connections.queryLong(session, "SELECT source_id FROM pulse.installation");
      var _ = StoreCopyTest.copyRows(copy, sourceId);
      var _ = StoreCopyTest.copyRow(copy, RecoveryEpoch.TABLE.getKey(sourceId));
      String expirySql =
          "SELECT lease_remaining_ms + lease_ms FROM pulse.get_lease(), pulse.installation";
      long expiryNs =
          System.nanoTime()
              + TimeUnit.MILLISECONDS.toNanos(Connections.queryLong(session, expirySql));

      List<Throwable> refusals = new ArrayList<>();
      waitUntil(
          () -> {
            Throwable refusal =
                catchThrowable(
                    () ->
                        writer.runTransaction(
                            copy.getInstance(READER), writing -> executeSql(writing, UPDATE)));
            return refusal == null || !refusals.add(refusal);
          });

      assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("5");
      assertThat(System.nanoTime()).isGreaterThan(expiryNs);
      assertThat(refusals.getFirst()).hasMessageContaining("retry when its lease has ended");
    }
  }

  @Test
  void dropsResultsWhenLeaseExpires() throws Exception {
    int script = addQueryScript(tracker, PRICE_SQL);
    cluster.callUntilCached(READER, SCRIPT, script);

    executeSql(connection, "BEGIN; SELECT pulse.advance_generation(0, 0)"); // Blocks each renewal.
    // Another incarnation may commit one lease of the callers (lease_ms) after this delay.
    Thread.sleep(
        Connections.queryLong(
            connection,
            "SELECT delay_ms - lease_ms FROM pulse.renew_lease(2, 0, 0), pulse.installation"));
    assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
    assertMissMessage(script, "no lease");

    executeSql(connection, "ROLLBACK");
    cluster.callUntilCached(READER, SCRIPT, script);
  }

  @Test
  void renewsLeaseWhileTransactionAnalyzesTheDatabase() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(connection, "BEGIN; ANALYZE");
    long number = Generation.fetch(connection).number();

    waitUntil(() -> Generation.fetch(connection).number() > number + 1);
  }

  @Test
  void renewsLeaseWhileThePoolIsExhausted() throws SQLException {
    try (var pool = new HikariDataSource();
        var reader = new PostgresTracker(pool)) {
      pool.setJdbcUrl(StoreCopyTest.createDatabase(connection, "busy").getUrl());
      pool.setUsername("postgres");
      pool.setMaximumPoolSize(1);
      cluster.callUntilCached(READER, SCRIPT, addQueryScript(reader, PRICE_SQL));

      try (Connection session = pool.getConnection()) {
        long number = Generation.fetch(session).number();
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        waitUntil(
            () -> {
              executeSql(
                  reader.wrapConnection(session, cluster.getInstance(READER), () -> null),
                  PRICE_SQL);
              return Generation.fetch(session).number() > number + 2
                  || System.nanoTime() > deadlineNs;
            });
        assertThat(Generation.fetch(session).number()).isGreaterThan(number + 2);
      }
    }
  }

  @Test
  void waitForAnExhaustedPoolEndsAndLeaksNoConnection() throws SQLException {
    try (var pool = new HikariDataSource()) {
      pool.setJdbcUrl(server.getUrl());
      pool.setMaximumPoolSize(1);
      pool.setConnectionTimeout(600_000);
      try (Connection _ = pool.getConnection()) {
        assertThat(
                catchThrowable(
                    () -> Connections.usePoolWithTimeout(pool, Duration.ofMillis(50), _ -> 1)))
            .hasMessageContaining("no connection within");
      }

      waitUntil(() -> pool.getHikariPoolMXBean().getThreadsAwaitingConnection() == 0);
      assertThat(Connections.<Integer>usePoolWithTimeout(pool, StoreCluster.TIMEOUT, _ -> 1))
          .isOne();
    }
  }

  @Test
  void restartedStoreCommitsAndCaches(@TempDir Path directory) throws SQLException {
    try (StoreCluster restarted = startCluster(directory);
        var postgres = new PostgresTracker(StoreCopyTest.createDatabase(connection, "restarted"))) {
      int script = addQueryScript(postgres, PRICE_SQL);
      restarted.callUntilCached(READER, SCRIPT, script);

      StoreCopyTest.restartStore(restarted);

      waitUntil(
          () ->
              catchThrowable(
                      () ->
                          postgres.runTransaction(
                              restarted.getInstance(READER),
                              session -> executeSql(session, UPDATE)))
                  == null);
      assertThat(restarted.call(READER, SCRIPT, script)).isEqualTo("5");
      assertThat(restarted.callUntilCached(READER, SCRIPT, script)).isEqualTo("5");
    }
  }

  @Test
  void reshardKeepsTheIncarnation(@TempDir Path directory) throws Exception {
    try (StoreCluster resharded = startCluster(directory)) {
      StoreCopyTest.restartStore(resharded); // A new shard has another epoch than a restarted one.
      var store = new StoreAccess(StoreClient.fromNode(resharded.getInstance(READER)));
      long deadlineNs = store.getMonotonicNs() + StoreCluster.TIMEOUT.toNanos();
      long incarnation = RecoveryEpoch.fetchIncarnation(store, deadlineNs);

      resharded.resizeStore(3);
      resharded.reshardStore(READER, 3, Map.of());

      assertThat(RecoveryEpoch.fetchIncarnation(store, deadlineNs))
          .isEqualTo(incarnation)
          .isPositive();
    }
  }

  @Test
  void clockThatWasSetBackDoesNotExtendTheLease() throws SQLException {
    try (Connection session = StoreCopyTest.createDatabase(connection, "skewed").getConnection()) {
      executeSql(
          session,
          "SELECT setval('pulse.lease_holder', 1), setval('pulse.lease_start', pulse.get_clock_ms() + 3600000)");
      String delaySql = "SELECT delay_ms FROM pulse.renew_lease(2, 0, 0)";
      long delayMs = Connections.queryLong(session, delaySql);

      waitUntil(() -> Connections.queryLong(session, delaySql) < delayMs);

      assertThat(delayMs).isBetween(1L, 5500L);
    }
  }
}
