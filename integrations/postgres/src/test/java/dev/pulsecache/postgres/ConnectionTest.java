package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.postgres.jdbc.JdbcProxy;
import dev.pulsecache.postgres.jdbc.SqlAction;
import dev.pulsecache.protocol.UnsavedReason;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PgConnection;

/** Pools, poolers, replicas, and the JDBC behavior of a tracked connection. */
final class ConnectionTest extends TrackerTestBase {
  private static final String SELECT = "SELECT cents FROM prices WHERE id = 1";
  private static final String UPDATE = "UPDATE prices SET cents = 5 WHERE id = 1";

  @Test
  void doesNotCacheFallbackAfterPoolTimeout() throws SQLException {
    try (var pool = new HikariDataSource();
        var pooledTracker = new PostgresTracker(pool)) {
      pool.setJdbcUrl(server.getUrl());
      pool.setMaximumPoolSize(1);
      pool.setConnectionTimeout(250);
      try (Connection _ = pool.getConnection()) {
        assertUncacheable(
            SCRIPT,
            addFallbackScript(pooledTracker, session -> executeSql(session, SELECT)),
            UnsavedReason.ERROR);
      }
    }
  }

  @Test
  void doesNotCacheFallbackAfterFailedFetch() {
    SqlFunction<String> query =
        session -> {
          session.setAutoCommit(false);
          try (Statement statement = session.createStatement()) {
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SELECT 1 / (2 - id) FROM prices");
            rows.next();
            assertThatThrownBy(rows::next).isInstanceOf(SQLException.class);
            return "fallback";
          }
        };
    assertUncacheable(SCRIPT, addFallbackScript(tracker, query), UnsavedReason.ERROR);
  }

  @Test
  void doesNotCacheWhatBypassesTheWrapper() {
    Map<SqlFunction<String>, UnsavedReason> reasons =
        Map.of(
            session -> executeSql(session.unwrap(PgConnection.class), SELECT),
                UnsavedReason.UNTRACKED_STATEMENT,
            session -> executeSql(session, "SELECT 1; " + SELECT),
                UnsavedReason.UNTRACKED_STATEMENT,
            session -> "" + session.getMetaData().getTables(null, null, "prices", null).next(),
                UnsavedReason.UNTRACKED_TABLE,
            session ->
                    executeSql(session, "SET search_path = public") + executeSql(session, SELECT),
                UnsavedReason.UNTRACKED_SESSION);
    reasons.forEach(
        (query, reason) -> assertUncacheable(SCRIPT, addFallbackScript(tracker, query), reason));
  }

  private static int addFallbackScript(PostgresTracker postgres, SqlFunction<String> query) {
    return addScript(
        context -> {
          try {
            return postgres.runQuery(context, query);
          } catch (SQLException e) {
            return "fallback";
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"other:abc, 22P02", "string:1, 42883"})
  void failsExactlyAsTheQueryDoes(String parameter, String expectedState) {
    cacheQuery(new Query("SELECT cents FROM prices WHERE id = ?", "other:1"));
    SqlFunction<String> query =
        session -> {
          session.setAutoCommit(false);
          try {
            return TestSql.queryRows(
                session, "SELECT cents FROM prices WHERE id = ?", List.of(parameter));
          } catch (SQLException e) {
            return e.getSQLState();
          }
        };
    int script = addFallbackScript(tracker, query);
    assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo(expectedState);
    assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
  }

  @Test
  void keepsOptionsAndMetadataOfPreparedStatement() {
    SqlFunction<String> query =
        session -> {
          try (PreparedStatement statement =
              session.prepareStatement(
                  "SELECT cents AS price FROM prices WHERE id >= ? ORDER BY id DESC")) {
            statement.setMaxRows(1);
            statement.setInt(1, 1);
            assertThat(statement.execute()).isTrue();
            ResultSet rows = statement.getResultSet();
            assertThat(rows.getStatement()).isSameAs(statement);
            assertThat(statement.getConnection()).isSameAs(session);
            assertThat((Throwable) statement.getWarnings()).isNull();
            rows.next();
            return rows.getMetaData().getTableName(1)
                + " "
                + rows.getInt("price")
                + " "
                + rows.next();
          }
        };
    assertThat(cluster.callUntilCached(READER, SCRIPT, addFallbackScript(tracker, query)))
        .isEqualTo("prices 200 false");
  }

  @Test
  void resultOfUncacheableQueryNamesItsStatement() {
    SqlFunction<String> query =
        session -> {
          try (Statement statement = session.createStatement()) {
            return String.valueOf(
                statement.executeQuery("SELECT now()").getStatement().equals(statement));
          }
        };

    assertThat(cluster.call(READER, SCRIPT, addFallbackScript(tracker, query))).isEqualTo("true");
  }

  @Test
  void everyWayToCommitPassesTheBarrier() throws SQLException {
    commitSql(
        "CREATE FUNCTION add_cent() RETURNS void LANGUAGE sql AS 'UPDATE prices SET cents = cents + 1'");
    String increment = "UPDATE prices SET cents = cents + 1";
    Connection writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);
    List<SqlAction<?>> commits =
        List.of(
            () -> executeSql(writer, increment),
            () -> executeSql(writer, "SELECT add_cent()"),
            () ->
                executeSql(writer, "BEGIN")
                    + executeSql(writer, increment)
                    + executeSql(writer, "commit;"),
            () -> {
              try (Statement statement = writer.createStatement()) {
                statement.addBatch(increment);
                return statement.executeBatch();
              }
            },
            () -> {
              writer.setAutoCommit(false);
              executeSql(writer, increment);
              writer.setAutoCommit(true);
              return "";
            });
    int expected = 100;
    for (SqlAction<?> commit : commits) {
      cacheQuery(createPriceQuery(1));
      commit.run();
      assertThat(readPrice(1)).isEqualTo(String.valueOf(++expected));
      assertThat(writer.getAutoCommit()).isTrue();
    }
  }

  @Test
  void failureAfterTheCommitIsNoRollback() throws SQLException {
    Connection failing =
        createConnection(
            method -> {
              if (method.getName().equals("commit")) {
                throw new IllegalStateException("the pool is closed");
              }
              return connection;
            });
    Connection writer = tracker.wrapConnection(failing, cluster.getInstance(WRITER), () -> null);
    writer.setAutoCommit(false);
    executeSql(writer, UPDATE);

    assertThatThrownBy(writer::commit)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("08007"));
    assertThat(readPrice(1)).isEqualTo("5");
  }

  @Test
  void releaseSucceedsAfterTheNodeHasStopped() {
    var barrier =
        new CommitBarrier(
            "",
            () -> true,
            () -> {
              throw new RejectedExecutionException("event executor terminated");
            });

    assertThatCode(barrier::release).doesNotThrowAnyException();
  }

  @Test
  void worksWithoutTheSchema() throws SQLException {
    executeSql(connection, TestSql.DEFER_DEADLOCK_CHECK + "DROP SCHEMA pulse CASCADE");
    Connection writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);
    writer.setAutoCommit(false);
    executeSql(writer, UPDATE);
    writer.commit();
    assertUncacheable(createPriceQuery(1).withSetup("BEGIN"), "5", UnsavedReason.DATABASE_DETACHED);
  }

  /** Like the Tomcat pool, this one hands out a connection in the state in which it came back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolverIgnoresTransactionThatThePoolLeftOpen(boolean hasChanges) throws SQLException {
    try (Connection pooled = server.openConnection()) {
      pooled.setAutoCommit(false);
      pooled.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      executeSql(pooled, hasChanges ? "SELECT pg_current_xact_id()" : SELECT);
      Connection unclosable =
          createConnection(method -> method.getName().equals("close") ? null : pooled);
      try (var pooledTracker = new PostgresTracker(createPool(() -> unclosable))) {
        connection.setAutoCommit(false);
        executeSql(connection, UPDATE);
        CommitBarrier barrier =
            pooledTracker.prepareCommit(cluster.getInstance(WRITER), connection).orElseThrow();
        if (hasChanges) {
          assertThatThrownBy(barrier::releaseIfEnded).hasMessageContaining("uncommitted changes");
        } else {
          barrier.releaseIfEnded();
        }
        assertThat(pooled.getAutoCommit()).isFalse();
        for (int count = 0; count < 20; count++) {
          assertThat(readPrice(1)).isEqualTo("100");
        }
        connection.commit();
        assertThat(readPrice(1)).isEqualTo("5");
      }
    }
  }

  @Test
  void doesNotCacheQueryThatPoolerSendsToStandby() throws Exception {
    cacheQuery(createPriceQuery(1));
    try (PostgresServer standby = server.startStandby();
        Connection replica = standby.openConnection()) {
      Connection pooler =
          createConnection(
              method -> method.getName().equals("createStatement") ? replica : connection);
      int script =
          addScript(context -> executeSql(tracker.wrapConnection(pooler, context), SELECT));
      assertUncacheable(SCRIPT, script, UnsavedReason.UNTRACKED_SESSION);
    }
  }

  /** An uncached read must not see the new server before the results of the old one are gone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotionInvalidatesEverything(boolean hasUncachedRead) throws Exception {
    cacheQuery(createPriceQuery(1));
    var url = new AtomicReference<>(server.getUrl());
    try (PostgresServer standby = server.startStandby();
        var failoverTracker =
            PostgresTracker.createForTrustedPool(
                createPool(() -> DriverManager.getConnection(url.get())), Set.of())) {
      standby.promote();
      commitSql(UPDATE);
      int script = addFallbackScript(failoverTracker, session -> executeSql(session, SELECT));
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("5");

      url.set(standby.getUrl());
      if (hasUncachedRead) {
        try (Connection session =
            failoverTracker.wrapConnection(
                standby.openConnection(), cluster.getInstance(READER), () -> null)) {
          assertThat(executeSql(session, SELECT)).isEqualTo("100");
          assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("100");
        }
      }
      waitUntil(() -> cluster.call(READER, SCRIPT, script).equals("100"));
    }
  }

  @Test
  void hitsEndBeforePromotionAlthoughThePoolIsExhausted() throws Exception {
    cacheQuery(createPriceQuery(1));
    try (PostgresServer primary = server.startStandby();
        PostgresServer standby = server.startStandby();
        var pool = new HikariDataSource();
        var pooledTracker = new PostgresTracker(pool)) {
      primary.promote();
      pool.setJdbcUrl(primary.getUrl());
      pool.setMaximumPoolSize(2);
      int script = addQueryScript(pooledTracker, SELECT);
      cluster.callUntilCached(READER, SCRIPT, script);
      try (Connection admin = primary.openConnection()) {
        String countSql = "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT'";
        waitUntil(() -> executeSql(admin, countSql).equals("1"));
      }
      cluster.callUntilCached(READER, SCRIPT, script);

      try (Connection _ = pool.getConnection();
          Connection _ = pool.getConnection()) {
        primary.stopProcess();
        standby.promote();

        assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
      } finally {
        primary.startProcess();
      }
    }
  }

  /**
   * Returns a connection that sends each call where {@code router} says, or ignores it for null.
   */
  private static Connection createConnection(Function<Method, Connection> router) {
    return (Connection)
        Proxy.newProxyInstance(
            ConnectionTest.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) -> {
              Connection target = router.apply(method);
              return target == null ? null : JdbcProxy.invokeMethod(target, method, arguments);
            });
  }

  private static DataSource createPool(SqlAction<Connection> factory) {
    return new PGSimpleDataSource() {
      @Override
      public Connection getConnection() throws SQLException {
        return factory.run();
      }
    };
  }

  @Test
  void reportsVolatileQueryAfterCaughtError() {
    SqlFunction<String> query =
        session -> {
          assertThatThrownBy(() -> executeSql(session, "SELECT 1 / (2 - id) FROM prices"))
              .hasMessageContaining("division by zero");
          return executeSql(session, "SELECT random()");
        };
    cacheQuery(createPriceQuery(1));

    assertUncacheable(SCRIPT, addFallbackScript(tracker, query), UnsavedReason.UNTRACKED_FUNCTION);
  }

  @Test
  void checksIsolationOfEachTransaction() {
    SqlFunction<String> query =
        session -> {
          session.setAutoCommit(false);
          executeSql(session, SELECT);
          session.commit();
          session.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          return session.getSchema() + executeSql(session, SELECT);
        };
    cacheQuery(createPriceQuery(1));

    assertUncacheable(SCRIPT, addFallbackScript(tracker, query), UnsavedReason.UNTRACKED_SESSION);
  }
}
