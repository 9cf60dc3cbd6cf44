package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.store.StoreCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tracking follows DDL, and DDL that could change a cached result must pass the barrier. */
final class SchemaMigrationTest extends TrackerTestBase {
  /** A schema with functions makes every query of a later test depend on the role's name. */
  @AfterEach
  void dropExtensionSchema() throws SQLException {
    connection.close();
    try (Connection installer = server.openConnection()) {
      executeSql(
          installer,
          TestSql.DEFER_DEADLOCK_CHECK + "DROP SCHEMA IF EXISTS pulse, extensions CASCADE");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE prices ALTER id TYPE bigint                                  | id = 1
          ALTER TABLE prices ALTER id TYPE text                                    | id = '1'
          ALTER TABLE prices RENAME category TO kind                               | kind = 'fruit'
          ALTER TABLE prices DROP category                                         | id = 1
          ALTER TABLE prices ALTER category TYPE json USING to_json(category)      | id = 1
          ALTER TABLE prices ALTER category TYPE text COLLATE ignore_case          | category = 'FRUIT'
          ALTER TABLE prices ADD code int GENERATED ALWAYS AS (id * 2) STORED UNIQUE | code = 2
          """)
  void followsChangeOfKeyColumn(String migration, String condition) throws SQLException {
    commitSql(
        "CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)");
    // One session, which has compiled the trigger for the old columns.
    Connection writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);
    executeSql(writer, "UPDATE prices SET cents = cents");
    cacheQuery(new Query("SELECT cents FROM prices WHERE category = 'FRUIT'"));
    executeSql(writer, migration);

    var query = new Query("SELECT cents FROM prices WHERE " + condition);
    assertStaysCached(query, "UPDATE prices SET cents = 200 WHERE cents = 200");
    executeSql(writer, "UPDATE prices SET cents = 5 WHERE cents = 100");
    assertThat(runQuery(query)).isEqualTo("5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE OR REPLACE VIEW fruit AS SELECT 7 AS cents, 'sad'::mood           | 7,sad
          ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'                             | 100,glum
          DROP VIEW fruit; CREATE TABLE fruit AS SELECT 7                          | 7
          CREATE TABLE first.fruit AS SELECT 7                                     | 7
          CREATE TABLE child () INHERITS (prices); INSERT INTO child VALUES (1, '', 7) | 100,sad;7,sad
          """)
  void refusesDdlThatSkipsTheBarrier(String migration, String expected) throws SQLException {
    executeSql(
        connection,
        """
        CREATE SCHEMA IF NOT EXISTS first;
        DROP TABLE IF EXISTS first.fruit;
        CREATE TYPE mood AS ENUM ('sad');
        CREATE VIEW fruit AS SELECT cents, 'sad'::mood FROM prices WHERE id = 1
        """);
    Query query = new Query("TABLE fruit").withSetup("SET search_path = first, public");
    assertThatThrownBy(() -> executeSql(connection, migration)).hasMessageContaining(REFUSAL);
    assertFresh(query, "100,sad", migration, expected);
    assertThat(runQuery(query)).isEqualTo(expected);
  }

  @Test
  void trackedParentTakesOverTrackedPartition() throws SQLException {
    commitSql(PARTITION_PRICES);
    var query = new Query("SELECT cents FROM old_prices WHERE category = 'fruit'");
    cacheQuery(query);

    assertThatThrownBy(() -> PostgresSchema.trackTable(connection, "prices", List.of()))
        .hasMessageContaining(REFUSAL);
    commitSql("SELECT pulse.track_table('prices')");

    assertFresh(query, "100", "UPDATE prices SET cents = 5 WHERE id = 1", "5");
    assertStaysCached(query, "UPDATE prices SET cents = 1 WHERE id = 2");
    commitSql("ALTER TABLE prices DETACH PARTITION old_prices");
    assertUncacheable(query, "5", UnsavedReason.UNTRACKED_TABLE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PARTITION_PRICES,
        "ALTER TABLE prices RENAME TO old_prices; CREATE TABLE prices (LIKE old_prices); ALTER TABLE old_prices INHERIT prices"
      })
  void followsDdlOnUntrackedParent(String parentSql) {
    commitSql(parentSql);

    assertFresh(
        new Query("SELECT cents FROM old_prices WHERE id = 1"),
        "100",
        "ALTER TABLE prices ALTER cents TYPE bigint USING cents * 100",
        "10000");
    commitSql("ALTER TABLE prices RENAME category TO kind");

    var query = new Query("SELECT cents FROM old_prices WHERE kind = 'fruit'");
    assertStaysCached(query, "UPDATE prices SET cents = 1 WHERE id = 2");
    assertFresh(query, "10000", "UPDATE prices SET cents = 5 WHERE id = 1", "5");
  }

  @Test
  void dropOwnedInvalidatesResultsOfPolicy() {
    commitSql(
        """
        CREATE ROLE auditors; CREATE ROLE managers; CREATE ROLE auditor IN ROLE auditors;
        GRANT USAGE ON SCHEMA public TO auditor; GRANT SELECT ON prices TO auditor;
        ALTER TABLE prices ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON prices TO auditors, managers USING (true)
        """);
    Query withDefaults = createPriceQuery(1).withSetup("SET ROLE auditor");
    assertUncacheable(withDefaults, "100", UnsavedReason.UNTRACKED_TABLE);

    assertFresh(
        createPriceQuery(1).withSetup(TRUST_POLICY_ROLE_CHANGES + "SET ROLE auditor"),
        "100",
        "DROP OWNED BY auditors",
        "none");
    assertThat(runQuery(withDefaults)).isEqualTo("none");
  }

  @Test
  void inheritanceChildStopsCaching() throws SQLException {
    cacheQuery(createPriceQuery(3));
    commitSql("CREATE TABLE child () INHERITS (prices)");
    assertUncacheable(createPriceQuery(3), "none", UnsavedReason.UNTRACKED_TABLE);
    executeSql(connection, "INSERT INTO child VALUES (3, '', 7)");
    assertThat(readPrice(3)).isEqualTo("7");
  }

  @Test
  void virtualColumnDependsOnWholeTable() throws SQLException {
    Assumptions.assumeTrue(connection.getMetaData().getDatabaseMajorVersion() >= 18);
    commitSql("ALTER TABLE prices ADD code int GENERATED ALWAYS AS (id * 2)");
    assertThatThrownBy(() -> PostgresSchema.trackTable(connection, "prices", List.of("code")))
        .hasMessageContaining("expected a stored column");
    assertFresh(
        new Query("SELECT cents FROM prices WHERE code = 2"),
        "100",
        "UPDATE prices SET cents = 5 WHERE id = 1",
        "5");
  }

  @Test
  void unrelatedDdlNeedsNoBarrier() throws SQLException {
    cacheQuery(createPriceQuery(1));
    for (String sql :
        List.of(
            "CREATE TABLE log (id serial PRIMARY KEY, price int DEFAULT 1 CHECK (price > 0))",
            "ALTER TABLE log ADD note text, DROP price",
            "CREATE INDEX CONCURRENTLY by_cents ON prices (cents)",
            "DROP INDEX CONCURRENTLY by_cents",
            "CREATE VIEW cheap AS SELECT * FROM prices",
            "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql RETURN 1",
            "CREATE FUNCTION label(prices) RETURNS int RETURN 1; CREATE FUNCTION cents(int) RETURNS int RETURN 1",
            "CREATE TEMP TABLE scratch (id int); DROP TABLE scratch",
            "COMMENT ON TABLE prices IS 'x'; GRANT SELECT ON prices TO PUBLIC",
            "GRANT USAGE ON SCHEMA public TO PUBLIC",
            "VACUUM FULL prices",
            "DROP TABLE log; DROP FUNCTION get_one")) {
      executeSql(connection, sql);
    }
    assertFresh(createPriceQuery(1), "100", "DELETE FROM prices", "none");
  }

  @Test
  void migrationUnderAnotherRoleTracksItsOwnTables() throws SQLException {
    executeSql(connection, "CREATE ROLE migrator LOGIN; GRANT ALL ON SCHEMA public TO migrator");
    try (Connection session =
        DriverManager.getConnection(server.getUrl().replace("user=postgres", "user=migrator"))) {
      Connection migrator =
          tracker.wrapConnection(session, cluster.getInstance(WRITER), () -> null);
      assertThatThrownBy(() -> PostgresSchema.trackTable(migrator, "prices", List.of()))
          .hasMessageContaining("does not own");
      migrator.setAutoCommit(false);
      executeSql(
          migrator, "CREATE TABLE shops (id int PRIMARY KEY); SELECT pulse.track_table('shops')");
      executeSql(migrator, "ALTER TABLE shops ALTER id TYPE bigint; INSERT INTO shops VALUES (1)");
      migrator.commit();
    }
    assertFresh(
        new Query("SELECT id FROM shops WHERE id = 1").withSetup(TRUST_ROLE_CHANGES),
        "1",
        "DELETE FROM shops",
        "none");
  }

  @Test
  void staysFreshWhileTablesAreSwapped() throws Exception {
    commitSql(
        "CREATE TABLE spare (LIKE prices INCLUDING ALL); INSERT INTO spare TABLE prices; SELECT pulse.track_table('spare')");
    var isDone = new AtomicBoolean();
    try (var pool = new HikariDataSource();
        var pooledTracker = new PostgresTracker(pool);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      pool.setJdbcUrl(server.getUrl());
      List<Integer> scripts = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        int script =
            addScript(
                context ->
                    pooledTracker.runQuery(
                        context,
                        session -> executeSql(session, "SELECT cents FROM prices WHERE id = '1'")));
        scripts.add(script);
        executor.execute(
            () -> {
              while (!isDone.get()) {
                cluster.invoke(READER, SCRIPT, script, StoreCluster.TIMEOUT).join();
                LockSupport.parkNanos(200_000);
              }
            });
      }
      try (AutoCloseable _ = () -> isDone.set(true)) {
        for (int round = 0; round < 20; round++) {
          commitSql(
              round % 2 == 0
                  ? "ALTER TABLE prices RENAME TO swap; ALTER TABLE spare RENAME TO prices; ALTER TABLE swap RENAME TO spare"
                  : "ALTER TABLE prices ALTER id TYPE "
                      + (round % 8 < 4 ? "text" : "int USING id::int"));
          scripts.forEach(script -> cluster.callUntilCached(READER, SCRIPT, script));
          commitSql("UPDATE prices SET cents = " + round + " WHERE id = '1'");
          for (int script : scripts) {
            assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo(String.valueOf(round));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions | GRANT USAGE ON SCHEMA extensions TO PUBLIC
          CREATE VIEW fruit AS SELECT 1 AS id | GRANT USAGE ON TYPE fruit TO PUBLIC; CREATE OR REPLACE VIEW fruit AS SELECT 2 AS id
          CREATE EXTENSION fuzzystrmatch | CREATE OR REPLACE FUNCTION soundex(text) RETURNS text LANGUAGE sql RETURN 'a'
          SELECT 1 | CREATE FUNCTION cents(prices) RETURNS int RETURN 7
          SELECT 1 | CREATE FUNCTION total(anyelement, int = 0) RETURNS int LANGUAGE sql AS 'SELECT 7'
          CREATE TYPE mood AS ENUM ('sad') | CREATE FUNCTION mood(text) RETURNS int RETURN 7
          CREATE SCHEMA extensions; CREATE FUNCTION extensions.cents(prices) RETURNS int RETURN 7 | GRANT USAGE ON SCHEMA extensions TO PUBLIC
          """)
  void refusesDdlThatReplacesWhatNameMeans(String setupSql, String migration) {
    commitSql(setupSql);

    assertThatThrownBy(() -> executeSql(connection, migration)).hasMessageContaining(REFUSAL);
    commitSql(migration);
  }

  @ParameterizedTest
  @CsvSource({"/* a; b */, on", "'-- a; b\n', on", "'', off"})
  void refusesConcurrentDetach(String comment, String conformingStrings) throws SQLException {
    executeSql(connection, "SET standard_conforming_strings = " + conformingStrings);
    commitSql(
        "CREATE TABLE stock (shop int) PARTITION BY LIST (shop); CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1); SELECT pulse.track_table('stock')");

    assertThatThrownBy(
            () ->
                executeSql(
                    connection,
                    "ALTER TABLE stock DETACH PARTITION stock_1 " + comment + " CONCURRENTLY"))
        .hasMessageContaining("Omit CONCURRENTLY");
    assertThat(executeSql(connection, "SELECT bool_or(inhdetachpending) FROM pg_inherits"))
        .isEqualTo("f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SELECT pulse.untrack_table('prices')"})
  void refusesDdlWhoseSnapshotPrecedesTracking(String setupSql) throws SQLException {
    commitSql(setupSql + "; CREATE TABLE shops (id int)");
    executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    commitSql("SELECT pulse.track_table('shops')");

    assertThatThrownBy(
            () ->
                executeSql(
                    connection, "ALTER TABLE shops ALTER id TYPE int USING id * 100; COMMIT"))
        .hasMessageContaining("could not serialize");
  }

  /** The session of the last case has no write yet, and has not noticed the event triggers. */
  @ParameterizedTest
  @CsvSource({
    "ALTER TYPE mood RENAME VALUE 'sad' TO 'glum', SELECT 1",
    "SELECT 1, ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'"
  })
  void cachesNothingWhileTransactionFromBeforeInstallationIsOpen(String earlySql, String lateSql)
      throws SQLException {
    commitSql("CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE prices ADD mood mood DEFAULT 'sad'");
    commitSql(TestSql.DEFER_DEADLOCK_CHECK + "DROP SCHEMA pulse CASCADE");
    executeSql(connection, "CREATE TABLE log ()");
    executeSql(connection, "BEGIN;" + earlySql);
    try (Connection installer = server.openConnection()) {
      PostgresSchema.trackTable(installer, "prices", List.of());
    }
    int script = addQueryScript(tracker, "SELECT mood FROM prices WHERE id = 1");

    assertMissMessage(script, "began before the schema pulse was installed");
    executeSql(connection, lateSql + "; COMMIT");

    assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("glum");
  }

  @Test
  void cachesNothingWhileTransactionFromBeforeCommitOfInstallationIsOpen() throws SQLException {
    commitSql("CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE prices ADD mood mood DEFAULT 'sad'");
    commitSql(TestSql.DEFER_DEADLOCK_CHECK + "DROP SCHEMA pulse CASCADE");
    try (Connection installer = server.openConnection()) {
      installer.setAutoCommit(false);
      PostgresSchema.trackTable(installer, "prices", List.of());
      executeSql(connection, "BEGIN; ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'");
      installer.commit();
    }
    int script = addQueryScript(tracker, "SELECT mood FROM prices WHERE id = 1");

    assertMissMessage(script, "began before the schema pulse was installed");
    executeSql(connection, "COMMIT");

    assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("glum");
  }

  @Test
  void cachesNothingWhileDdlFromBeforeInstallationStaysPreparedAcrossCrash() throws Exception {
    commitSql("CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE prices ADD mood mood DEFAULT 'sad'");
    commitSql(TestSql.DEFER_DEADLOCK_CHECK + "DROP SCHEMA pulse CASCADE");
    executeSql(
        connection,
        "BEGIN; ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'; PREPARE TRANSACTION 'migration'");
    PostgresSchema.trackTable(connection, "prices", List.of());
    server.crashAndRestart();
    connection = server.openConnection();
    int script = addQueryScript(tracker, "SELECT mood FROM prices WHERE id = 1");

    try (AutoCloseable _ = () -> executeSql(connection, "COMMIT PREPARED 'migration'")) {
      assertMissMessage(script, "was prepared before the server restarted");
    }

    assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("glum");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE shops AS SELECT 1 AS cents; SELECT pulse.track_table('shops')",
        "CREATE VIEW shops AS SELECT cents FROM prices WHERE id = 1"
      })
  void cachesNothingThatOpenMigrationWillHide(String laterSql) throws SQLException {
    commitSql("CREATE SCHEMA extensions");
    executeSql(connection, "BEGIN; CREATE TABLE extensions.shops AS SELECT 7 AS cents");
    cacheQuery(createPriceQuery(1));
    commitSql(laterSql);
    Query query =
        new Query("TABLE shops")
            .withSetup(TRUST_ROLE_CHANGES + "SET search_path = extensions, public");

    StoreCluster.waitUntil(() -> explainCall(QUERY, query).state().contains("could hide shops"));
    assertThat(isCached(query)).isFalse();
    executeSql(connection, "COMMIT");

    assertThat(runQuery(query)).isEqualTo("7");
    cacheQuery(createPriceQuery(2).withSetup(TRUST_ROLE_CHANGES));
  }

  @Test
  void trackingOfFirstTableWaitsForOpenDdl() throws Exception {
    commitSql("CREATE TYPE mood AS ENUM ('sad'); SELECT pulse.untrack_table('prices')");
    try (Connection installer = server.openConnection();
        Connection observer = server.openConnection();
        var executor = Executors.newSingleThreadExecutor()) {
      String waitSql =
          "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event IN ('transactionid', 'tuple') AND pid = %s)"
              .formatted(executeSql(installer, "SELECT pg_backend_pid()"));
      executeSql(connection, "BEGIN; ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'");
      var tracking = executor.submit(() -> PostgresSchema.trackSchema(installer, "public"));
      boolean hasWaited;
      try {
        StoreCluster.waitUntil(
            () -> tracking.isDone() || Connections.queryBoolean(observer, waitSql));
        hasWaited = !tracking.isDone();
      } finally {
        executeSql(connection, "COMMIT"); // Closing the executor waits for the tracking.
      }

      assertThat(tracking.get()).containsExactly("prices");
      assertThat(hasWaited).isTrue();
    }
  }

  @Test
  void overlappingMigrationsTrackTheFirstTables() throws SQLException {
    commitSql("SELECT pulse.untrack_table('prices')");
    try (Connection other = server.openConnection()) {
      executeSql(other, "BEGIN; CREATE TABLE shops (id int)");
      executeSql(
          connection,
          "SET lock_timeout = '10s'; CREATE TABLE stock (id int); SELECT pulse.track_table('stock')");
      executeSql(other, "SELECT pulse.track_table('shops'); COMMIT");
    }

    assertThat(executeSql(connection, "SELECT count(*) FROM pulse.tracked_tables")).isEqualTo("2");
  }

  @Test
  void overlappingTrackCallsKeepBothKeyColumns() throws Exception {
    commitSql("ALTER TABLE prices ADD brand text");
    try (var executor = Executors.newSingleThreadExecutor()) {
      executeSql(connection, "BEGIN; LOCK prices IN SHARE ROW EXCLUSIVE MODE");
      var second =
          executor.submit(() -> commitSql("SELECT pulse.track_table('prices', '{brand}')"));
      StoreCluster.waitUntil(
          () ->
              executeSql(
                      connection,
                      "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'prices'::regclass")
                  .equals("1"));
      executeSql(connection, "SELECT pulse.track_table('prices', '{cents}'); COMMIT");
      second.get();
    }

    assertThat(executeSql(connection, "SELECT column_names FROM pulse.tracked_tables"))
        .isEqualTo("{brand,category,cents,id}");
  }
}
