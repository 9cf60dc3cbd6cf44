package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.postgres.sql.RoleChanges;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.store.StoreCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Settings and roles that change beneath the tracker, on the connections of a pool. */
final class SessionTest extends TrackerTestBase {
  private static final String INTERVAL_SQL =
      "SELECT cents * interval '1 day' FROM prices WHERE id = 1";

  @AutoClose private final HikariDataSource pool = new HikariDataSource();
  @AutoClose private final PostgresTracker pooledTracker = new PostgresTracker(pool);

  @BeforeAll
  static void createRoles() throws SQLException {
    try (Connection admin = server.openConnection()) {
      executeSql(admin, "CREATE ROLE readers; CREATE ROLE app LOGIN IN ROLE readers");
    }
  }

  @BeforeEach
  void configurePool() throws SQLException {
    executeSql(
        connection, "GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT ALL ON prices TO readers");
    pool.setJdbcUrl(
        server.getUrl().replace("user=postgres", "user=app")
            + "&options=-c%20pulse.trust_role_changes=on");
    pool.setMaximumPoolSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET ROLE app",
        "SET SESSION AUTHORIZATION app",
        "SET search_path = public",
        "SET TimeZone = 'Asia/Tokyo'",
        "BEGIN; SET LOCAL ROLE app"
      })
  void doesNotCacheSessionThatThePoolChanged(String setupSql) throws SQLException {
    int script = addSessionScript("SELECT cents FROM prices WHERE id = 1");
    cluster.callUntilCached(READER, SCRIPT, script);
    cluster.getInstance(READER).clearCache(_ -> true).join();
    executeSql(connection, setupSql);
    String stateSql = "SELECT (session_user, pulse.list_settings())";
    String state = executeSql(connection, stateSql);

    for (int count = 0; count < 3; count++) {
      assertUncacheable(SCRIPT, script, UnsavedReason.UNTRACKED_SESSION);
    }
    assertThat(executeSql(connection, stateSql)).isEqualTo(state);
  }

  @Test
  void readIsFreshAfterPoolSelectsAnotherTenant() {
    commitSql(
        "CREATE SCHEMA tenant; CREATE TABLE tenant.prices (cents int); SELECT pulse.track_table('tenant.prices')");
    var tenantPool = new TestDataSource(server.getUrl());
    try (var tenantTracker = new PostgresTracker(tenantPool, Set.of("search_path"))) {
      int script = addQueryScript(tenantTracker, "SELECT count(*) FROM prices");
      for (int index = 0; index < 20; index++) {
        boolean isDefaultTenant = index % 2 == 0;
        tenantPool.setupSql = isDefaultTenant ? "" : "SET search_path = tenant";
        assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo(isDefaultTenant ? "2" : "0");
      }
      assertUncacheable(SCRIPT, script, UnsavedReason.UNTRACKED_SESSION);
    } finally {
      commitSql("DROP SCHEMA tenant CASCADE");
    }
  }

  @Test
  void doesNotCacheRemainingSessionOfThePoolsFormerRole() throws SQLException {
    pool.setJdbcUrl(pool.getJdbcUrl().replace("user=app&", ""));
    pool.setUsername("postgres");
    int script = addPoolScript(INTERVAL_SQL);
    cluster.callUntilCached(READER, SCRIPT, script);
    waitUntil(() -> pool.getHikariPoolMXBean().getTotalConnections() == 3);

    pool.getHikariConfigMXBean().setUsername("app");
    pool.getHikariPoolMXBean().softEvictConnections();
    assertDropped(script);

    assertMissMessage(addSessionScript(INTERVAL_SQL), "no longer connects as role postgres");
    cluster.callUntilCached(READER, SCRIPT, script);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          timezone_abbreviations = 'India' | timestamptz '2030-01-01 12:00 IST' = '2030-01-01 12:00+05:30' | f | t
          extra_float_digits = 0           | (0.1::float8 + 0.2::float8)::text | 0.30000000000000004 | 0.3
          quote_all_identifiers = on       | length(format('%I', 'a'))         | 1 | 3
          xmlbinary = hex                  | 1                                 | 1 | 1
          gin_fuzzy_search_limit = 5       | 1                                 | 1 | 1
          """)
  void resultOfOldSessionEndsWithChangedDefault(
      String assignment, String expression, String before, String after) throws Exception {
    int script = addPoolScript("SELECT " + expression + " FROM prices WHERE id = 1");
    cluster.callUntilCached(READER, SCRIPT, script);
    waitUntil(() -> pool.getHikariPoolMXBean().getTotalConnections() == 3);
    String name = assignment.substring(0, assignment.indexOf(' '));
    try (AutoCloseable _ = () -> executeSql(connection, "ALTER ROLE app RESET " + name)) {
      commitSql("ALTER ROLE app SET " + assignment);
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo(before);

      pool.getHikariPoolMXBean().softEvictConnections();

      assertDropped(script);
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo(after);
    }
  }

  /** Earlier versions of the JDBC driver do this. */
  @Test
  void cachesSessionThatRaisedFloatDigits() throws SQLException {
    executeSql(connection, "SET extra_float_digits = 3");
    cluster.callUntilCached(READER, SCRIPT, addSessionScript(INTERVAL_SQL));
  }

  @Test
  void cachesForSubclassOfPoolThatOverridesNothing() {
    try (var subclassPool = new HikariDataSource() {};
        var subclassTracker = new PostgresTracker(subclassPool)) {
      subclassPool.setJdbcUrl(server.getUrl());

      cluster.callUntilCached(READER, SCRIPT, addQueryScript(subclassTracker, "TABLE prices"));
    }
  }

  @ParameterizedTest
  @CsvSource({"'SELECT set_config(''role'', ''app'', true)', true", "DELETE FROM prices, false"})
  void checksLaterQueryOfTransaction(String sql, boolean usesWrapper) {
    int script =
        addScript(
            context -> {
              var scope = new AtomicReference<>(context);
              try (Connection delegate = server.openConnection()) {
                Connection session =
                    pooledTracker.wrapConnection(delegate, cluster.getInstance(READER), scope::get);
                session.setAutoCommit(false);
                executeSql(session, INTERVAL_SQL);
                scope.set(null);
                executeSql(usesWrapper ? session : delegate, sql);
                scope.set(context);
                return executeSql(session, INTERVAL_SQL);
              }
            });
    cluster.callUntilCached(READER, SCRIPT, addPoolScript(INTERVAL_SQL));

    assertUncacheable(SCRIPT, script, UnsavedReason.UNTRACKED_SESSION);
  }

  /** Without a policy, the planner proves that the role sees no row. */
  @Test
  void checksSessionOfQueryThatIsProvablyEmpty() throws SQLException {
    commitSql("ALTER TABLE prices ENABLE ROW LEVEL SECURITY");
    executeSql(connection, TRUST_ROLE_CHANGES);
    cluster.callUntilCached(
        READER, SCRIPT, addSessionScript("SELECT cents FROM prices WHERE id = 1"));
    executeSql(connection, "SET ROLE app");

    assertUncacheable(
        SCRIPT,
        addSessionScript("SELECT cents FROM prices WHERE id = 2"),
        UnsavedReason.UNTRACKED_SESSION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLE app", "DATABASE postgres"})
  void dropsResultsWhenDefaultsChange(String target) throws Exception {
    int script = addPoolScript(INTERVAL_SQL);
    waitUntil(() -> cluster.callUntilCached(READER, SCRIPT, script).equals("100 days"));
    // A connection that the pool is still opening would escape the eviction, with the old default.
    waitUntil(() -> pool.getHikariPoolMXBean().getTotalConnections() == 3);

    try (AutoCloseable _ = () -> changeDefaults("ALTER " + target + " RESET IntervalStyle")) {
      changeDefaults("ALTER " + target + " SET IntervalStyle = iso_8601");

      waitUntil(() -> cluster.call(READER, SCRIPT, script).equals("P100D"));
      waitUntil(() -> cluster.callUntilCached(READER, SCRIPT, script).equals("P100D"));
    }
  }

  /** Only a new session has the new default, so until then a hit equals an uncached read. */
  @ParameterizedTest
  @ValueSource(strings = {"ROLE app", "DATABASE postgres"})
  void dropsResultsEverywhereBeforeNewSessionShowsDefaults(String target) throws Exception {
    int script = addPoolScript(INTERVAL_SQL);
    cluster.callUntilCached(WRITER, SCRIPT, script);
    waitUntil(() -> pool.getHikariPoolMXBean().getTotalConnections() == 3);
    cluster.callUntilCached(READER, SCRIPT, script);

    try (AutoCloseable _ = () -> changeDefaults("ALTER " + target + " RESET IntervalStyle")) {
      executeSql(connection, "ALTER " + target + " SET IntervalStyle = iso_8601");
      try (Connection oldSession = pool.getConnection()) {
        assertThat(executeSql(oldSession, INTERVAL_SQL)).isEqualTo("100 days");
      }
      try (Connection newSession =
          pooledTracker.wrapConnection(
              DriverManager.getConnection(pool.getJdbcUrl()),
              cluster.getInstance(WRITER),
              () -> null)) {
        assertThat(executeSql(newSession, INTERVAL_SQL)).isEqualTo("P100D");
        assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER ROLE app RESET IntervalStyle, true",
    "alter database \"postgres\" reset all, true",
    "ALTER USER app NOBYPASSRLS, true",
    "BEGIN; REVOKE readers FROM app; GRANT readers TO app, true",
    "CREATE ROLE owners; CREATE SCHEMA AUTHORIZATION owners; REASSIGN OWNED BY owners TO app, true",
    "ALTER ROLE app PASSWORD 'SET ', false",
    "GRANT SELECT ON prices TO app, false",
    "UPDATE prices SET category = '; DROP ROLE app' WHERE id = 2, false"
  })
  void roleChangeOnWrappedConnectionPassesBarrier(String sql, boolean isRoleChange)
      throws SQLException {
    executeSql(
        connection,
        "ALTER ROLE app SET work_mem = '4MB'; ALTER DATABASE postgres SET work_mem = '4MB'");
    assertThat(RoleChanges.containsCommand(sql)).isEqualTo(isRoleChange);
    cacheQuery(createPriceQuery(1));
    Connection writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);

    executeSql(writer, sql);
    executeSql(writer, "COMMIT");

    assertThat(isRoleChange && isCached(createPriceQuery(1))).isFalse();
  }

  private void changeDefaults(String sql) throws SQLException {
    executeSql(connection, sql);
    pool.getHikariPoolMXBean().softEvictConnections();
  }

  @Test
  void dropsResultsWhenRoleLosesPrivileges() throws Exception {
    int script = addPoolScript(INTERVAL_SQL);
    cluster.callUntilCached(READER, SCRIPT, script);

    try (AutoCloseable _ = () -> executeSql(connection, "GRANT readers TO app")) {
      executeSql(connection, "REVOKE readers FROM app");

      waitUntil(
          () ->
              cluster.invoke(READER, SCRIPT, script, StoreCluster.TIMEOUT).join().status()
                  != Status.OK);
    }
  }

  /** PostgreSQL checks these only when a session begins. */
  @ParameterizedTest
  @CsvSource({
    "ALTER ROLE app NOLOGIN, ALTER ROLE app LOGIN",
    "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC, GRANT CONNECT ON DATABASE postgres TO PUBLIC"
  })
  void hitsOfRoleThatCannotConnectEndWithItsSessions(String revokeSql, String grantSql)
      throws Exception {
    int script = addPoolScript(INTERVAL_SQL);
    cluster.callUntilCached(READER, SCRIPT, script);
    try (AutoCloseable _ = () -> executeSql(connection, grantSql)) {
      executeSql(connection, revokeSql);
      try (Connection session = pool.getConnection()) {
        assertThat(executeSql(session, INTERVAL_SQL)).isEqualTo("100 days");
      }
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("100 days");

      executeSql(
          connection,
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'");

      assertDropped(script);
    }
  }

  @Test
  void readsSecondDatabaseUncachedAndCommitsThere() throws SQLException {
    int script = addPoolScript(INTERVAL_SQL);
    cluster.callUntilCached(READER, SCRIPT, script);
    executeSql(connection, "CREATE DATABASE second");
    try (Connection second =
        DriverManager.getConnection(server.getUrl().replace("/postgres?", "/second?"))) {
      executeSql(second, "CREATE TABLE shops (id int)");
      PostgresSchema.trackTable(second, "shops", List.of());
      int secondScript =
          addScript(
              context -> executeSql(pooledTracker.wrapConnection(second, context), "TABLE shops"));

      executeSql(
          pooledTracker.wrapConnection(second, cluster.getInstance(READER), () -> null),
          "INSERT INTO shops VALUES (7)");

      assertUncacheable(SCRIPT, secondScript, UnsavedReason.UNTRACKED_SESSION);
      assertThat(cluster.call(READER, SCRIPT, secondScript)).isEqualTo("7");
      cluster.callUntilCached(READER, SCRIPT, script);
    }
  }

  private int addSessionScript(String sql) {
    return addScript(context -> executeSql(pooledTracker.wrapConnection(connection, context), sql));
  }

  private int addPoolScript(String sql) {
    return addScript(
        context -> pooledTracker.runQuery(context, session -> executeSql(session, sql)));
  }
}
