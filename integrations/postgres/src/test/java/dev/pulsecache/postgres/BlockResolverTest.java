package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.barrier.BlockResolver;
import dev.pulsecache.postgres.barrier.Changes;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.store.WriteIntent;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;

/** Blocks whose writers do not delete them. */
final class BlockResolverTest extends TrackerTestBase {
  private static final String UPDATE = "UPDATE prices SET cents = 5 WHERE id = 1";

  @Test
  void copyOfTheDatabaseCannotUnblockOpenTransaction() throws Exception {
    cacheQuery(createPriceQuery(1));
    try (PostgresServer copy = server.startStandby();
        var copyTracker = new PostgresTracker(createDataSource(copy.getUrl()))) {
      copy.promote();
      prepareTransaction(UPDATE);
      WriteIntent block = listBlocks().getFirst();
      copyTracker.runTransaction(
          cluster.getInstance(WRITER),
          session -> executeSql(session, "DELETE FROM prices WHERE id = 2"));
      waitUntil(() -> !listBlocks().contains(block));
    }

    for (int count = 0; count < 20; count++) {
      assertThat(readPrice(1)).isEqualTo("100");
    }
    connection.commit();

    assertThat(readPrice(1)).isEqualTo("5");
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("5");
  }

  @Test
  void deletesBlockOfReplacedServer() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(connection, "BEGIN; " + UPDATE);
    String changes = executeSql(connection, "SELECT pulse.get_changes()");
    executeSql(connection, "ROLLBACK");

    var _ =
        tracker.passBarrier(
            cluster.getInstance(WRITER),
            changes.replace(" " + Changes.parse(changes).systemId() + " ", " 7 "));

    assertThat(isCached(createPriceQuery(1))).isFalse();
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("100");
  }

  @Test
  void blockOfPreparedTransactionOutlastsRestart() throws Exception {
    cacheQuery(createPriceQuery(1));
    prepareTransaction(UPDATE);
    executeSql(connection, "PREPARE TRANSACTION 'update'");
    server.crashAndRestart();
    connection = server.openConnection();
    try (AutoCloseable _ = () -> executeSql(connection, "COMMIT PREPARED 'update'")) {
      cacheQuery(createPriceQuery(2));

      long deadlineNs = System.nanoTime() + 4 * BlockResolver.MIN_BLOCK_AGE_NS;
      waitUntil(() -> listBlocks().isEmpty() || System.nanoTime() > deadlineNs);
      for (int count = 0; count < 20; count++) {
        assertThat(readPrice(1)).isEqualTo("100");
      }
    }

    assertThat(readPrice(1)).isEqualTo("5");
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("5");
  }

  @Test
  void laterPreparedTransactionsKeepNoBlockOfEarlierStart() throws Exception {
    cacheQuery(createPriceQuery(1));
    prepareTransaction(UPDATE);
    try (Connection other = server.openConnection()) {
      executeSql(other, "BEGIN; PREPARE TRANSACTION 'other-0'");
    }
    server.crashAndRestart();
    connection = server.openConnection();
    var count = new AtomicInteger();

    try (AutoCloseable _ = () -> executeSql(connection, "COMMIT PREPARED 'other-" + count + "'")) {
      waitUntil(
          () -> {
            executeSql(
                connection, "BEGIN; PREPARE TRANSACTION 'other-" + count.incrementAndGet() + "'");
            executeSql(connection, "COMMIT PREPARED 'other-" + (count.get() - 1) + "'");
            return listBlocks().isEmpty();
          });
    }
  }

  /** The promoted server has the transaction's PREPARE, but not its first commit. */
  @Test
  void readIsFreshAfterPreparedTransactionCommitsAgainOnPromotedStandby() throws Exception {
    var pool = StoreCopyTest.createDatabase(connection, "failover");
    try (var postgres = new PostgresTracker(pool);
        Connection session = pool.getConnection()) {
      cluster.callUntilCached(READER, SCRIPT, addQueryScript(postgres, "TABLE prices"));
      executeSql(session, "BEGIN; " + UPDATE);
      CommitBarrier barrier =
          postgres.prepareCommit(cluster.getInstance(READER), session).orElseThrow();
      executeSql(session, "PREPARE TRANSACTION 'update'");
      try (PostgresServer standby = server.startStandby()) {
        standby.promote();
        executeSql(session, "COMMIT PREPARED 'update'");
        barrier.release();
        cluster.callUntilCached(READER, SCRIPT, addQueryScript(postgres, "TABLE prices"));

        pool.setUrl(standby.getUrl().replace("/postgres?", "/failover?"));

        assertFreshAfterCommit(postgres, pool);
      }
    }
  }

  private static void assertFreshAfterCommit(PostgresTracker postgres, DataSource promoted)
      throws SQLException {
    int script = addQueryScript(postgres, createPriceQuery(1).sql());
    try (Connection session = promoted.getConnection()) {
      long number = Generation.fetch(session).number();
      waitUntil(
          () ->
              cluster.call(READER, SCRIPT, script).equals("100")
                  && Generation.fetch(session).number() > number + 4);
      assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
      executeSql(session, "COMMIT PREPARED 'update'");
    }
    assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("5");
    assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("5");
  }

  @Test
  void sharedBlockWaitsForTransactionInCloneOfTheDatabase() throws SQLException {
    executeSql(connection, "CREATE DATABASE shop");
    try (Connection shop = openDatabase("shop")) {
      executeSql(shop, "CREATE TABLE prices AS SELECT 1 AS id, 100 AS cents");
      PostgresSchema.trackTable(shop, "prices", List.of("id"));
    }
    executeSql(connection, "CREATE DATABASE outlet TEMPLATE shop");
    try (Connection shop = openDatabase("shop");
        Connection outlet = openDatabase("outlet")) {
      executeSql(shop, "BEGIN; " + UPDATE);
      executeSql(connection, "BEGIN; " + UPDATE); // Another installation does not count.
      String endedSql =
          "SELECT pulse.has_ended(pulse.get_start_id(), '%s', true)"
              .formatted(executeSql(outlet, "SELECT pg_current_xact_id()"));
      assertThat(executeSql(outlet, endedSql)).isEqualTo("f");

      executeSql(shop, "ROLLBACK");
      assertThat(executeSql(outlet, endedSql)).isEqualTo("t");
    }
  }

  private static Connection openDatabase(String name) throws SQLException {
    var dataSource = createDataSource(server.getUrl());
    dataSource.setDatabaseName(name);
    return dataSource.getConnection();
  }

  @Test
  void sharedBlockWaitsOnlyForTrackedChanges() throws SQLException {
    try (Connection older = server.openConnection()) {
      executeSql(older, "BEGIN; CREATE TABLE report ()");
      String endedSql =
          "SELECT pulse.has_ended(system_identifier, '%s', true) FROM pg_control_system()"
              .formatted(executeSql(connection, "SELECT pg_current_xact_id()"));
      assertThat(executeSql(connection, endedSql)).isEqualTo("t");

      executeSql(older, UPDATE);
      assertThat(executeSql(connection, endedSql)).isEqualTo("f");
    }
  }
}
