package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs. */
final class PostgresKnownIssuesTest extends TrackerTestBase {
  private static final String SUM_SQL = "SELECT sum(cents) FROM prices";

  @Test
  @ExpectedToFail(
      value = "Without the store, a read waits 1 s for it, and again for a pool that commits hold",
      withExceptions = AssertionError.class)
  void readWaitsOnlyOnceWithoutTheStore() throws Exception {
    ServiceNode node = cluster.getInstance(READER);
    var hasConnection = new CompletableFuture<String>();
    SqlFunction<Boolean> update =
        session -> hasConnection.complete(executeSql(session, "UPDATE prices SET cents = 1"));
    long elapsedNs;
    try (var smallPool = new HikariDataSource();
        var pooledTracker = new PostgresTracker(smallPool);
        var executor = Executors.newSingleThreadExecutor()) {
      smallPool.setJdbcUrl(server.getUrl());
      smallPool.setMaximumPoolSize(1);
      cluster.callUntilCached(
          READER, SCRIPT, addQueryScript(pooledTracker, createPriceQuery(1).sql()));
      int script =
          addScript(
              context -> {
                String sum =
                    pooledTracker.runQuery(context, session -> executeSql(session, SUM_SQL));
                var _ = executor.submit(() -> pooledTracker.runTransaction(node, update));
                hasConnection.get();
                return sum
                    + pooledTracker.runQuery(context, session -> executeSql(session, SUM_SQL));
              });
      long startNs = System.nanoTime();
      cluster.getNetwork().isolateProcess(READER);
      try (AutoCloseable _ = cluster.getNetwork()::unblockTraffic) {
        cluster.invoke(READER, SCRIPT, script, StoreCluster.TIMEOUT).join();
        elapsedNs = System.nanoTime() - startNs;
      }
    }

    assertThat(elapsedNs).isLessThan(StoreAccess.READ_TIMEOUT_NS * 5 / 4);
  }

  @Test
  @ExpectedToFail(
      value = "A prepared text with COMMIT cannot pass the barrier, so its write is refused",
      withExceptions = AssertionError.class)
  void commitsWriteInPreparedTextThatCommitsByItself() throws SQLException {
    var writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);

    try (var statement = writer.prepareStatement("BEGIN; DELETE FROM prices; COMMIT")) {
      assertThatCode(statement::execute).doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "A text with VACUUM gets no transaction that passes the barrier, so its write is refused",
      withExceptions = AssertionError.class)
  void commitsWriteAfterVacuumInOneText() {
    var writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);

    assertThatCode(() -> executeSql(writer, "VACUUM prices; DELETE FROM prices"))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value =
          "Until the store's epoch is confirmed, a paused writer stops a new instance from caching",
      withExceptions = AssertionError.class)
  void firstInstanceCachesOtherRowsWhileWriterIsPaused() throws SQLException {
    DataSource dataSource = createUnusedDatabase("paused");
    try (Connection session = dataSource.getConnection();
        var reader = new PostgresTracker(dataSource)) {
      executeSql(session, "BEGIN; INSERT INTO prices VALUES (2, 200); SELECT pulse.get_changes()");
      int script = addQueryScript(reader, createPriceQuery(1).sql());

      waitUntil(
          () ->
              cluster.call(READER, SCRIPT, script).equals("100")
                  && Generation.fetch(session).number() > 5);

      assertThat(cluster.isCached(READER, SCRIPT, script)).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "After a change of pulse.generation, the only cluster counts as a copy",
      withExceptions = AssertionError.class)
  void commitsAfterAllSequencesAreRaised() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(
        connection,
        "BEGIN; SELECT pulse.advance_generation(0, 0); SELECT setval('pulse.generation', pulse.get_generation() + 1000); COMMIT");

    assertThatCode(() -> commitSql("DELETE FROM prices")).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "A clone counts as a restore of its database, so each drops the results of the other",
      withExceptions = AssertionError.class)
  void cachesDatabaseBesideItsClone() throws SQLException {
    var databases = StoreCopyTest.createClonedDatabase(connection, "shop");
    try (var original = new PostgresTracker(databases.getFirst());
        var clone = new PostgresTracker(databases.getLast())) {
      int script = addQueryScript(original, SUM_SQL);
      cluster.callUntilCached(READER, SCRIPT, script);

      cluster.callUntilCached(READER, SCRIPT, addQueryScript(clone, SUM_SQL));

      assertThat(cluster.isCached(READER, SCRIPT, script)).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A join on two columns depends on one",
      withExceptions = AssertionError.class)
  void dependsOnBothColumnsOfAJoin() throws SQLException {
    assertDependsOnShopAndItem(
        "ALTER TABLE stock ADD PRIMARY KEY (shop, item)",
        "stock JOIN picks USING (shop, item) WHERE id = 1");
  }

  @Test
  @ExpectedToFail(
      value = "A query by part of a composite key depends on one column",
      withExceptions = AssertionError.class)
  void dependsOnTwoOfThreeKeyColumns() throws SQLException {
    assertDependsOnShopAndItem(
        "ALTER TABLE stock ADD PRIMARY KEY (shop, item, batch)",
        "stock WHERE shop = 1 AND item = 2");
  }

  @Test
  @ExpectedToFail(
      value = "A query by a unique index without a constraint depends on one column",
      withExceptions = AssertionError.class)
  void dependsOnBothColumnsOfAUniqueIndex() throws SQLException {
    assertDependsOnShopAndItem(
        "CREATE UNIQUE INDEX ON stock (shop, item)", "stock WHERE shop = 1 AND item = 2");
  }

  @Test
  @ExpectedToFail(
      value = "Until a service has shown its key, the database cannot tell a reader from a service",
      withExceptions = AssertionError.class)
  void commitsAfterReadOnlyRoleBindsUnusedDatabase() throws SQLException {
    DataSource dataSource = StoreCopyTest.createDatabase(connection, "unused");
    try (Connection session = dataSource.getConnection();
        var writer = new PostgresTracker(dataSource)) {
      executeSql(session, "CREATE ROLE analyst; GRANT SELECT ON prices TO analyst");

      executeSql(session, "SET SESSION AUTHORIZATION analyst; SELECT pulse.bind_cluster(1, 0)");

      assertThatCode(
              () ->
                  writer.runTransaction(
                      cluster.getInstance(WRITER),
                      other -> executeSql(other, "DELETE FROM prices")))
          .doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The server logs the tree of each query of a role that may not set log_min_messages",
      withExceptions = AssertionError.class)
  void serverLogsNoQueryTree() throws IOException {
    commitSql(
        "CREATE ROLE shopper; GRANT USAGE ON SCHEMA public TO shopper; GRANT SELECT ON prices TO shopper");

    cacheQuery(createPriceQuery(1).withSetup("SET ROLE shopper"));

    assertThat(server.readLog().contains("rewritten parse tree")).isFalse();
  }

  /** Each changed row has either the shop or the item of the row that {@code source} selects. */
  @Test
  @ExpectedToFail(
      value = "Any role can take the lock that marks an open migration",
      withExceptions = AssertionError.class)
  void cachesWhileAdvisoryLockOfTableNameIsHeld() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(connection, "BEGIN; SELECT pulse.try_lock_name('prices', 0)");
    var query = new Query("SELECT category FROM prices WHERE id = 2");

    for (int attempt = 0; attempt < 10; attempt++) {
      runQuery(query);
    }

    assertThat(isCached(query)).isTrue();
  }

  private void assertDependsOnShopAndItem(String keySql, String source) throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE stock (shop int, item int, batch int, level int);
        CREATE TABLE picks (id int PRIMARY KEY, shop int, item int);
        INSERT INTO stock VALUES (1, 1, 0, 11), (1, 2, 0, 12), (2, 2, 0, 22);
        INSERT INTO picks VALUES (1, 1, 2);
        %s;
        SELECT pulse.track_table('stock'), pulse.track_table('picks')
        """
            .formatted(keySql));

    assertStaysCached(
        new Query("SELECT level FROM " + source),
        "UPDATE stock SET level = level + 1 WHERE shop = item");
  }

  /** Returns an attached database that no tracker polls. */
  private DataSource createUnusedDatabase(String name) throws SQLException {
    DataSource dataSource = StoreCopyTest.createDatabase(connection, name);
    try (Connection session = dataSource.getConnection()) {
      Attachment.attachDatabase(session, cluster.getInstance(WRITER));
    }
    return dataSource;
  }
}
