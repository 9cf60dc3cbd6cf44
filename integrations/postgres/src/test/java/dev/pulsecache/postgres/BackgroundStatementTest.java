package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.store.StoreCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A statement that the tracker has abandoned does not keep its session on the server. */
final class BackgroundStatementTest extends TrackerTestBase {
  private static final String WAITERS_SQL = "SELECT pid FROM pg_locks WHERE NOT granted";

  @Test
  void timeoutEndsStatementOnServer() throws SQLException {
    executeSql(connection, "BEGIN; LOCK prices");

    assertThatThrownBy(
            () ->
                Connections.useConnectionWithTimeout(
                    createDataSource(server.getUrl() + "&ApplicationName=abandoned"),
                    Duration.ofMillis(500),
                    session -> executeSql(session, "TABLE prices")))
        .isInstanceOf(SQLException.class);

    try (Connection observer = server.openConnection()) {
      waitUntil(
          () ->
              Connections.queryBoolean(
                  observer,
                  "NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'abandoned')"));
    }
  }

  /** A pooler would drop the cancel request. */
  @Test
  void serverEndsLockWaitOfPoll() throws SQLException {
    executeSql(connection, "BEGIN; LOCK pulse.installation");

    try (Connection poller = server.openConnection()) {
      poller.setNetworkTimeout(Runnable::run, (int) StoreCluster.TIMEOUT.toMillis());
      assertThatThrownBy(() -> Session.fetchInBackground(new InternalQueries(poller, 0)))
          .hasMessageContaining("lock timeout");
      assertThat(executeSql(poller, "SHOW lock_timeout")).isEqualTo("0");
    }
  }

  @Test
  void bindingLeavesNoSessionWhileDdlIsOpen() throws SQLException {
    var database = StoreCopyTest.createDatabase(connection, "migrating");
    try (Connection migration = database.getConnection();
        var reader = new PostgresTracker(database)) {
      // DDL takes this lock while no table is tracked.
      executeSql(migration, "BEGIN; SELECT FROM pulse.installation FOR NO KEY UPDATE");
      int script = addQueryScript(reader, createPriceQuery(1).sql());
      assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("100");
      List<String> firstWaiterIds = new ArrayList<>();
      waitUntil(() -> firstWaiterIds.addAll(Connections.queryColumn(connection, WAITERS_SQL)));

      waitUntil(
          () ->
              !Connections.queryColumn(connection, WAITERS_SQL)
                  .contains(firstWaiterIds.getFirst()));

      executeSql(migration, "COMMIT");
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("100");
    }
  }
}
