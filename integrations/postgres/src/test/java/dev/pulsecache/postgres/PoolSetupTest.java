package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.util.Credentials;
import dev.pulsecache.postgres.jdbc.Connections;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** The tracker keeps the role, schema and credentials that a pool gives its connections. */
final class PoolSetupTest extends TrackerTestBase {
  private static final Set<String> POOL_SETTINGS = Set.of("role", "search_path");
  private static final String STATE_SQL = "SELECT current_user || ' ' || current_schema";
  private static final String EXPECTED_STATE = "tenant tenant";

  @AutoClose private final HikariDataSource pool = new HikariDataSource();
  @AutoClose private final PostgresTracker pooledTracker = new PostgresTracker(pool, POOL_SETTINGS);

  @BeforeEach
  void createTenant() {
    commitSql(
        """
        DROP SCHEMA IF EXISTS tenant CASCADE; DROP ROLE IF EXISTS tenant, rotated;
        CREATE ROLE tenant; CREATE ROLE rotated LOGIN; CREATE SCHEMA tenant;
        CREATE TABLE tenant.prices (LIKE prices); SELECT pulse.track_table('tenant.prices');
        GRANT USAGE ON SCHEMA tenant TO tenant; GRANT ALL ON tenant.prices TO tenant
        """);
    pool.setJdbcUrl(server.getUrl());
    pool.setMaximumPoolSize(1);
    pool.setAutoCommit(false);
    pool.setSchema("tenant");
    pool.setConnectionInitSql("SET ROLE tenant");
  }

  @ParameterizedTest
  @ValueSource(strings = {"query", "transaction", "failure", "background"})
  void firstBorrowerKeepsSetupOfHikari(String firstUse) throws SQLException {
    var node = cluster.getInstance(WRITER);
    switch (firstUse) {
      case "query" ->
          assertThat(cluster.call(READER, SCRIPT, addQueryScript(pooledTracker, STATE_SQL)))
              .isEqualTo(EXPECTED_STATE);
      case "transaction" ->
          assertThat(
                  pooledTracker.<String>runTransaction(
                      node, session -> executeSql(session, STATE_SQL)))
              .isEqualTo(EXPECTED_STATE);
      case "failure" ->
          assertThatThrownBy(
                  () ->
                      pooledTracker.runTransaction(
                          node, session -> executeSql(session, "SELECT 1 / 0")))
              .hasMessageContaining("division by zero");
      default -> Connections.useConnectionWithTimeout(pool, Connections.QUERY_TIMEOUT, _ -> 1);
    }

    assertUsesTenant(pooledTracker);
  }

  @Test
  void keepsLocalSettingsOfTransactionThatTheDataSourceBegins() throws SQLException {
    var tenantPool = new TestDataSource(server.getUrl());
    tenantPool.setupSql = "BEGIN; SET LOCAL ROLE tenant; SET LOCAL search_path = tenant";
    try (var tenantTracker = PostgresTracker.createForTrustedPool(tenantPool, POOL_SETTINGS)) {
      assertUsesTenant(tenantTracker);
    }
  }

  @Test
  void failedBarrierOfWrappedConnectionKeepsSetup() throws SQLException {
    var closedTracker = new PostgresTracker(pool);
    closedTracker.close();
    Connection session =
        closedTracker.wrapConnection(pool.getConnection(), cluster.getInstance(WRITER), () -> null);
    try (session) {
      executeSql(session, "INSERT INTO prices VALUES (1)");
      assertThatThrownBy(session::commit).isInstanceOf(SQLTransactionRollbackException.class);
      session.rollback();
    }

    assertUsesTenant(pooledTracker);
  }

  @ParameterizedTest
  @CsvSource({
    "true, SELECT 1",
    "true, SELECT 1 / 0",
    "false, SELECT 1",
    "false, INSERT INTO prices VALUES (1)"
  })
  void failureKeepsSetupOfPoolBeneathAnotherDataSource(boolean isQuery, String sql)
      throws SQLException {
    DataSource wrapper = wrapPool();
    pool.getConnection().close(); // Starts the pool.
    assertThat(
            Connections.<Integer>useSecondConnection(
                wrapper, _ -> pool.getHikariPoolMXBean().getActiveConnections()))
        .isZero();
    SqlFunction<String> failure =
        session -> {
          throw new SQLException("not found: " + executeSql(session, sql));
        };
    try (var wrapperTracker = PostgresTracker.createForTrustedPool(wrapper, POOL_SETTINGS)) {
      Throwable thrown =
          isQuery
              ? cluster.evaluate(
                  WRITER,
                  context -> catchThrowable(() -> wrapperTracker.runQuery(context, failure)))
              : catchThrowable(
                  () -> wrapperTracker.runTransaction(cluster.getInstance(WRITER), failure));
      assertThat(thrown).message().containsAnyOf("not found", "division by zero");

      assertUsesTenant(wrapperTracker);
    }
  }

  @Test
  void failedCommitKeepsSetupOfPoolBeneathAnotherDataSource() throws SQLException {
    try (var wrapperTracker = PostgresTracker.createForTrustedPool(wrapPool(), POOL_SETTINGS)) {
      commitSql(
          "CREATE TABLE tenant.twice (id int UNIQUE DEFERRABLE INITIALLY DEFERRED); GRANT ALL ON tenant.twice TO tenant");
      assertThatThrownBy(
              () ->
                  wrapperTracker.runTransaction(
                      cluster.getInstance(WRITER),
                      session -> executeSql(session, "INSERT INTO twice VALUES (1), (1)")))
          .hasMessageContaining("duplicate key");
      assertUsesTenant(wrapperTracker);
    }
  }

  @Test
  void queryThatCatchesAnErrorKeepsItsResultAndTheSetup() throws SQLException {
    DataSource wrapper = wrapPool();
    String result =
        Connections.useConnection(
            wrapper,
            /* isAutoCommit= */ true,
            session -> catchThrowable(() -> executeSql(session, "SELECT 1 / 0")).getMessage());

    assertThat(result).contains("division by zero");
    assertThat(
            Connections.<String>useConnection(
                wrapper, /* isAutoCommit= */ true, session -> executeSql(session, STATE_SQL)))
        .isEqualTo(EXPECTED_STATE);
  }

  @Test
  void failedBarrierKeepsAConnectionWhoseTransactionBeganWithASavepoint() throws SQLException {
    var closedTracker = new PostgresTracker(pool);
    closedTracker.close();
    Connection pooled = pool.getConnection();
    pooled.commit();
    try (Connection session =
        closedTracker.wrapConnection(pooled, cluster.getInstance(WRITER), () -> null)) {
      session.setSavepoint();
      executeSql(session, "INSERT INTO prices VALUES (1)");
      assertThatThrownBy(session::commit).isInstanceOf(SQLTransactionRollbackException.class);
      assertThat(executeSql(session, STATE_SQL)).isEqualTo(EXPECTED_STATE);
    }
  }

  private DataSource wrapPool() {
    return new PGSimpleDataSource() {
      @Override
      public Connection getConnection() throws SQLException {
        return pool.getConnection();
      }

      // A commit during the database's first advance needs a connection outside this pool.
      @Override
      public boolean isWrapperFor(Class<?> type) throws SQLException {
        return pool.isWrapperFor(type);
      }

      @Override
      public <T> T unwrap(Class<T> type) throws SQLException {
        return pool.unwrap(type);
      }
    };
  }

  private void assertUsesTenant(PostgresTracker postgres) throws SQLException {
    postgres.runTransaction(
        cluster.getInstance(WRITER),
        session -> executeSql(session, "INSERT INTO prices VALUES (7, current_user)"));

    assertThat(executeSql(connection, "SELECT category FROM tenant.prices")).isEqualTo("tenant");
    int script = addQueryScript(postgres, "SELECT sum(id) FROM prices");
    assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("7");
  }

  @Test
  void leavesSetupWithChangesOpen() throws SQLException {
    pool.setConnectionInitSql("SET ROLE tenant; SELECT pg_current_xact_id()");

    assertThatThrownBy(() -> pooledTracker.runTransaction(cluster.getInstance(WRITER), _ -> 1))
        .hasMessageContaining("isolateInternalQueries");

    try (Connection session = pool.getConnection()) {
      assertThat(executeSql(session, STATE_SQL)).isEqualTo(EXPECTED_STATE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondConnectionHasCurrentCredentials(boolean hasProvider) throws SQLException {
    var credentials = new AtomicReference<>(Credentials.of("postgres", "first"));
    pool.setJdbcUrl(server.getUrl().replace("user=postgres", ""));
    pool.setCredentials(credentials.get());
    if (hasProvider) {
      pool.setCredentialsProvider(credentials::get);
    }
    pool.getConnection().close();

    credentials.set(Credentials.of("rotated", "second"));
    if (!hasProvider) {
      pool.setCredentials(credentials.get());
    }

    assertThat(
            Connections.<String>useSecondConnection(
                pool, session -> executeSql(session, "SELECT session_user")))
        .isEqualTo("rotated");
  }
}
