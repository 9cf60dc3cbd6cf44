package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.ExternalDeclaration.SESSION_QUERY;
import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.store.SourceRecord;
import dev.pulsecache.postgres.store.WriteIntent;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.store.StoreCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that fire no event trigger, and the poll that finds them. */
final class CatalogChangeTest extends TrackerTestBase {
  private static final String COUNT_SQL = "SELECT count(*) FROM prices";
  private static final String REVOKE = "REVOKE staff FROM reader";

  private final TestDataSource pool = new TestDataSource(server.getUrl());

  @AutoClose
  private final PostgresTracker readerTracker =
      PostgresTracker.createForTrustedPool(pool, Set.of("role"));

  @BeforeEach
  void createRoles() {
    commitSql(
        """
        DROP SCHEMA IF EXISTS reader, first CASCADE;
        DROP ROLE IF EXISTS reader, staff, table_owner, view_owner;
        CREATE ROLE staff; CREATE ROLE reader IN ROLE staff; CREATE ROLE table_owner; CREATE ROLE view_owner;
        CREATE SCHEMA reader;
        CREATE VIEW offers AS TABLE prices;
        ALTER VIEW offers OWNER TO view_owner;
        ALTER TABLE prices OWNER TO table_owner;
        GRANT USAGE ON SCHEMA public, reader TO PUBLIC;
        GRANT SELECT ON prices TO PUBLIC;
        CREATE FUNCTION revoke_staff() RETURNS void LANGUAGE sql AS 'REVOKE staff FROM reader'
        """);
    pool.setupSql = "SET ROLE reader";
  }

  private int cacheCount() {
    int script = addQueryScript(readerTracker, COUNT_SQL);
    cluster.callUntilCached(READER, SCRIPT, script);
    return script;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REVOKE,
        REVOKE + "; GRANT staff TO reader",
        "ALTER ROLE reader BYPASSRLS",
        "ALTER ROLE reader BYPASSRLS; ALTER ROLE reader NOBYPASSRLS",
        "REASSIGN OWNED BY table_owner TO staff",
        "REASSIGN OWNED BY view_owner TO postgres",
        "EXPLAIN ANALYZE CREATE TABLE reader.prices AS SELECT 1",
        "ALTER EVENT TRIGGER pulse_ddl_end DISABLE",
        "ALTER EVENT TRIGGER pulse_ddl_end DISABLE; ALTER EVENT TRIGGER pulse_ddl_end ENABLE ALWAYS",
        "DELETE FROM pulse.installation"
      })
  void pollDropsResultsAfterChange(String sql) throws SQLException {
    int script = cacheCount();

    executeSql(connection, sql);

    assertDropped(script);
  }

  @ParameterizedTest
  @CsvSource({
    "GRANT staff TO reader, " + REVOKE,
    "ALTER ROLE reader BYPASSRLS, ALTER ROLE reader NOBYPASSRLS",
    "ALTER ROLE reader SUPERUSER, ALTER ROLE reader NOSUPERUSER",
    "REASSIGN OWNED BY table_owner TO reader, REASSIGN OWNED BY reader TO table_owner"
  })
  void rowSecurityFollowsRoleChangeOnPlainConnection(String grantSql, String revokeSql)
      throws SQLException {
    commitSql(
        "ALTER TABLE prices ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON prices TO staff USING (true);"
            + REVOKE);

    assertCountFollowsRoleChanges(COUNT_SQL, grantSql, revokeSql);
  }

  /** The declaration that most applications make does not cover rows that a policy can hide. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TO staff USING (true)                | GRANT staff TO reader                   | REVOKE staff FROM reader
          TO staff USING (false)               | ALTER ROLE reader BYPASSRLS             | ALTER ROLE reader NOBYPASSRLS
          TO staff USING (false)               | ALTER ROLE reader SUPERUSER             | ALTER ROLE reader NOSUPERUSER
          TO staff USING (false)               | REASSIGN OWNED BY table_owner TO reader | REASSIGN OWNED BY reader TO table_owner
          AS RESTRICTIVE TO staff USING (false); CREATE POLICY everyone ON prices USING (true) | REVOKE staff FROM reader | GRANT staff TO reader
          """)
  void declarationDoesNotCacheRowsThatRoleChangeCanHide(
      String policy, String showSql, String hideSql) throws SQLException {
    commitSql(
        "ALTER TABLE prices ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON prices "
            + policy
            + ";"
            + showSql);
    pool.setupSql = TRUST_ROLE_CHANGES + "SET ROLE reader";
    int script = addQueryScript(readerTracker, COUNT_SQL);
    assertMissMessage(script, "could hide its rows");
    assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("2");

    executeSql(connection, hideSql);

    assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUBLIC", "reader", "staff, reader"})
  void declarationCachesRowsOfPolicyForTheRoleItself(String roles) {
    commitSql(
        "ALTER TABLE prices ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON prices TO %s USING (id = 1)"
            .formatted(roles));
    pool.setupSql = TRUST_ROLE_CHANGES + "SET ROLE reader";

    assertThat(cluster.callUntilCached(READER, SCRIPT, addQueryScript(readerTracker, COUNT_SQL)))
        .isEqualTo("1");
  }

  /** No poll sees a membership that is granted and revoked between two of them. */
  @ParameterizedTest
  @CsvSource({
    "true, GRANT table_owner TO reader",
    "false, GRANT table_owner TO reader",
    "true, ALTER ROLE reader BYPASSRLS",
    "false, ALTER ROLE reader SUPERUSER",
    "true, GRANT table_owner TO reader; " + REVOKE
  })
  void queryChecksMemberships(boolean isFirstQuery, String changeSql) throws Exception {
    cacheCount(); // The first use of the database changes the session.
    executeSql(connection, "SET ROLE reader");
    var queries = new InternalQueries(connection, 0);
    Session session = Session.fetch(queries);
    String sql =
        isFirstQuery
            ? queries.addSessionCheck(COUNT_SQL, session)
            : queries.addTransactionCheck(COUNT_SQL, session);
    queries.execute(sql, List.of(), List.of());

    try (Connection admin = server.openConnection()) {
      executeSql(admin, changeSql);
    }

    assertThatThrownBy(() -> queries.execute(sql, List.of(), List.of()))
        .isInstanceOf(UncacheableException.class);
  }

  @ParameterizedTest
  @CsvSource({"prices, 'first, public'", "offers, '\"first\",PUBLIC'"})
  void searchPathFollowsRoleChangeOnPlainConnection(String relation, String searchPath)
      throws SQLException {
    commitSql(
        "CREATE SCHEMA first; CREATE VIEW first.%s AS TABLE prices LIMIT 0; GRANT SELECT ON first.%1$s, offers TO PUBLIC; GRANT USAGE ON SCHEMA first TO staff"
            .formatted(relation));
    pool.setupSql = "SET ROLE reader; SET search_path = " + searchPath;
    String sql = "SELECT count(*) FROM " + relation;

    assertCountFollowsRoleChanges(sql, REVOKE, "GRANT staff TO reader");

    commitSql("GRANT USAGE ON SCHEMA first TO reader");
    try (var pathTracker = createPathTracker()) {
      assertThat(cluster.callUntilCached(READER, SCRIPT, addQueryScript(pathTracker, sql)))
          .isEqualTo("0");
    }
  }

  @Test
  void operatorFollowsRoleChangeOnPlainConnection() throws SQLException {
    commitSql(
        """
        CREATE SCHEMA first; CREATE EXTENSION citext SCHEMA first; GRANT USAGE ON SCHEMA first TO staff;
        ALTER TABLE prices ADD name first.citext DEFAULT 'Milk'
        """);
    pool.setupSql = "SET ROLE reader; SET search_path = public, first";

    assertCountFollowsRoleChanges(
        COUNT_SQL + " WHERE name = 'milk'", "GRANT staff TO reader", REVOKE);
  }

  private PostgresTracker createPathTracker() {
    return PostgresTracker.createForTrustedPool(pool, Set.of("role", "search_path"));
  }

  /** A poll can hide one stale hit by chance, so the changes alternate. */
  private void assertCountFollowsRoleChanges(String sql, String showSql, String hideSql)
      throws SQLException {
    try (var pathTracker = createPathTracker()) {
      int script = addQueryScript(pathTracker, sql);
      for (int index = 0; index < 6; index++) {
        boolean isShown = index % 2 == 0;
        executeSql(connection, isShown ? showSql : hideSql);
        for (int count = 0; count < 3; count++) {
          assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo(isShown ? "2" : "0");
        }
      }
      assertUncacheable(SCRIPT, script, UnsavedReason.UNTRACKED_TABLE);
    }
  }

  @Test
  void pollThatHangsDropsResultsAndResumes() throws SQLException {
    int script = cacheCount();

    executeSql(connection, "BEGIN; LOCK pulse.tracked_tables");
    assertDropped(script);

    executeSql(connection, "ROLLBACK");
    cluster.callUntilCached(READER, SCRIPT, script);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET ROLE staff", "SET ROLE reader; SET search_path = reader"})
  void pollDropsResultsWhenPoolSelectsAnotherTenant(String setupSql) {
    int script = cacheCount();

    pool.setupSql = setupSql;

    assertDropped(script);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REVOKE,
        "SELECT revoke_staff()",
        "SET LOCAL track_counts = off; SELECT revoke_staff()",
        "DO 'BEGIN ALTER ROLE reader BYPASSRLS; END'",
        "DO 'BEGIN ALTER ROLE reader SET row_security = off; END'",
        "DO 'BEGIN REASSIGN OWNED BY view_owner TO postgres; END'",
        "EXPLAIN ANALYZE CREATE TABLE reader.prices AS SELECT 1"
      })
  void changePassesBarrierHoweverItIsMade(String sql) throws SQLException {
    int script = cacheCount();
    connection.setAutoCommit(false);
    executeSql(connection, sql);
    assertThat(executeSql(connection, "SELECT pulse.get_changes()"))
        .endsWith(" " + WriteIntent.SCHEMA_KEY);
    connection.rollback();

    executeSql(connection, sql);
    assertThat(tracker.prepareCommit(cluster.getInstance(WRITER), connection)).isPresent();

    assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
  }

  @Test
  void laterTransactionOfTheSessionNeedsNoBarrier() throws SQLException {
    executeSql(connection, REVOKE);
    connection.setAutoCommit(false);
    executeSql(
        connection,
        "CREATE TABLE log (id int); CREATE TEMP TABLE prices (id int); DROP TABLE prices");

    assertThat(tracker.prepareCommit(cluster.getInstance(WRITER), connection)).isEmpty();
  }

  @Test
  void refusesScriptThatCommitsRoleChange() throws SQLException {
    Connection writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);

    assertThatThrownBy(() -> executeSql(writer, "BEGIN; " + REVOKE + "; COMMIT"))
        .hasMessageContaining("remove its COMMIT");

    assertThat(executeSql(writer, "SELECT pg_has_role('reader', 'staff', 'USAGE')")).isEqualTo("t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | ""                    | BEGIN; SELECT revoke_staff(); COMMIT
          true  | ""                    | DO 'BEGIN REVOKE staff FROM reader; COMMIT; END'
          false | ""                    | SELECT revoke_staff(); COMMIT
          false | ""                    | SELECT revoke_staff(); COMMIT AND CHAIN
          true  | ""                    | CREATE INDEX CONCURRENTLY ON prices (cents); REVOKE staff FROM reader
          false | SELECT 1              | ROLLBACK; SELECT revoke_staff()
          true  | BEGIN                 | SELECT revoke_staff(); COMMIT
          true  | BEGIN; SELECT revoke_staff(); PREPARE TRANSACTION 'a' | COMMIT PREPARED 'a'
          false | SELECT revoke_staff() | SELECT 1; COMMIT
          true  | ""                    | SELECT revoke_staff(); COMMIT; SELECT 1 / 0
          true  | ""                    | SELECT revoke_staff(); COMMIT; BEGIN; SELECT 1 / 0
          """)
  void invalidatesResultsAfterScriptThatHidesRoleChange(
      boolean isAutoCommit, String earlierSql, String sql) throws SQLException {
    int script = cacheCount();
    var key =
        SourceRecord.TABLE.getKey(
            Connections.queryLong(connection, "SELECT source_id FROM pulse.installation"));
    try (Connection writer =
        tracker.wrapConnection(server.openConnection(), cluster.getInstance(WRITER), () -> null)) {
      writer.setAutoCommit(isAutoCommit);
      executeSql(writer, earlierSql);

      Throwable failure = catchThrowable(() -> executeSql(writer, sql));

      assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
      assertThat(
              cluster
                  .evaluate(WRITER, context -> context.getStore().get(key))
                  .orElseThrow()
                  .serverId())
          .isEqualTo(Connections.queryLong(connection, "SELECT pulse.get_server_id()"));
      assertThat(failure != null).isEqualTo(sql.endsWith("1 / 0"));
      assertThat(writer.getAutoCommit()).isEqualTo(isAutoCommit);
    }
  }

  /** The lock delays a poll of the writer after it has taken its snapshot. */
  @Test
  void delayedPollDoesNotReplaceRecordOfLaterChange() throws SQLException {
    var database = StoreCopyTest.createDatabase(connection, "delayed_poll");
    try (Connection locker = database.getConnection();
        Connection admin = database.getConnection();
        var poller = new PostgresTracker(database)) {
      cluster.callUntilCached(READER, SCRIPT, addQueryScript(poller, COUNT_SQL));
      var key =
          SourceRecord.TABLE.getKey(
              Connections.queryLong(admin, "SELECT source_id FROM pulse.installation"));
      executeSql(locker, "BEGIN; LOCK pulse.tracked_tables");
      StoreCluster.waitUntil(
          () ->
              Connections.queryBoolean(
                  admin,
                  "EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted AND query LIKE '%get_session%')"));
      executeSql(admin, REVOKE);
      long serverId = Connections.queryLong(admin, "SELECT pulse.get_server_id()");
      // As after a script of that instance. No further poll begins until the lock is released.
      poller.passBarrier(cluster.getInstance(READER), formatChanges(admin, serverId)).release();
      long number = Generation.fetch(admin).number();
      executeSql(locker, "ROLLBACK");

      Set<Long> recordedIds = new HashSet<>();
      StoreCluster.waitUntil(
          () -> {
            recordedIds.add(
                cluster
                    .evaluate(WRITER, context -> context.getStore().get(key))
                    .orElseThrow()
                    .serverId());
            return Generation.fetch(admin).number() > number + 1;
          });
      assertThat(recordedIds).containsExactly(serverId);
    }
  }

  /** Returns a result of {@code pulse.get_changes()}, which itself would wait for the lock. */
  private static String formatChanges(Connection session, long serverId) throws SQLException {
    return executeSql(
        session,
        "SELECT concat_ws(' ', 'v2', cluster_id, '%d', 0, source_id, pulse.get_start_id(), pg_current_xact_id(), 1) FROM pulse.installation"
            .formatted(serverId));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1; COMMIT", "COMMIT; BEGIN"})
  void scriptInTransactionNeedsNoSecondConnectionOfThePool(String sql) throws SQLException {
    try (var smallPool = new HikariDataSource();
        var pooledTracker = new PostgresTracker(smallPool)) {
      smallPool.setJdbcUrl(server.getUrl());
      smallPool.setMaximumPoolSize(1);
      smallPool.setConnectionTimeout(5000);
      try (Connection writer =
          pooledTracker.wrapConnection(
              smallPool.getConnection(), cluster.getInstance(WRITER), () -> null)) {
        writer.setAutoCommit(false);
        executeSql(writer, "CREATE TABLE log (id int)");

        executeSql(writer, sql);
      }
    }
    assertThat(executeSql(connection, "TABLE log")).isEqualTo("none");
  }

  @Test
  void pollDropsResultsAfterChangeOfDefaultThatTheDriverOverrides() throws Exception {
    int script = cacheCount();

    try (AutoCloseable _ = () -> executeSql(connection, "ALTER DATABASE postgres RESET ALL")) {
      executeSql(connection, "ALTER DATABASE postgres SET timezone = 'America/New_York'");

      assertDropped(script);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATABASE postgres", "ROLE postgres", "ROLE ALL"})
  void sessionQueryReportsSessionWithEarlierDefaults(String target) throws Exception {
    String earlierSql = "ALTER " + target + " SET IntervalStyle = postgres";
    executeSql(connection, "ALTER DATABASE postgres RESET IntervalStyle;" + earlierSql);
    try (AutoCloseable _ = () -> executeSql(connection, "ALTER " + target + " RESET ALL");
        Connection oldSession = server.openConnection()) {
      executeSql(connection, "ALTER " + target + " SET IntervalStyle = 'ISO_8601'");
      executeSql(connection, "ALTER " + target + " SET timezone = 'America/New_York'");
      try (Connection newSession = server.openConnection()) {
        assertThat(executeSql(oldSession, SESSION_QUERY)).contains("IntervalStyle");
        assertThat(executeSql(newSession, SESSION_QUERY)).matches("-?\\d+");
        assertThat(executeSql(oldSession, "SHOW IntervalStyle")).isEqualTo("postgres");

        executeSql(connection, earlierSql);

        assertThat(executeSql(oldSession, SESSION_QUERY)).matches("-?\\d+");
        assertThat(executeSql(newSession, SESSION_QUERY)).contains("IntervalStyle");
      }
    }
  }
}
