package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.generation.RecoveryEpoch;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.StoreClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that the tracker has abandoned does not keep its session on the server. */
final class BackgroundStatementTest extends TrackerTestBase {
  private static final String WAITERS_SQL = "SELECT pid FROM pg_locks WHERE NOT granted";

  @ParameterizedTest
  @ValueSource(strings = {"extended", "simple"})
  void pollLeavesNoSessionWhileSchemaIsLocked(String queryMode) throws SQLException {
    var database = StoreCopyTest.createDatabase(connection, "locked_" + queryMode);
    database.setProperty("preferQueryMode", queryMode);
    try (Connection locker = database.getConnection();
        var reader = new PostgresTracker(database)) {
      int script = addQueryScript(reader, createPriceQuery(1).sql());
      cluster.callUntilCached(READER, SCRIPT, script);

      executeSql(locker, "BEGIN; LOCK pulse.tracked_tables");
      waitUntilWaiterEnds();

      executeSql(locker, "COMMIT");
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("100");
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
      waitUntilWaiterEnds();

      executeSql(migration, "COMMIT");
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("100");
    }
  }

  /** On a slow disk, the commit of another advance holds the lock for that long. */
  @Test
  void commitRepeatsAdvanceAfterLockTimeout() throws Exception {
    var database = StoreCopyTest.createDatabase(connection, "slow_advance");
    try (var reader = new PostgresTracker(database)) {
      cluster.callUntilCached(READER, SCRIPT, addQueryScript(reader, "TABLE prices"));
    }
    try (var writer = new PostgresTracker(database);
        var executor = Executors.newSingleThreadExecutor();
        Connection locker = database.getConnection()) {
      long sourceId = Connections.queryLong(locker, "SELECT source_id FROM pulse.installation");
      executeSql(locker, "BEGIN; SELECT pulse.advance_generation(0, 0)");
      // As after a restart of the store, whose first commit must advance the generation.
      StoreClient.fromNode(cluster.getInstance(WRITER))
          .createDetachedStore(StoreCluster.TIMEOUT.toNanos())
          .put(RecoveryEpoch.TABLE.getKey(sourceId), 1L);

      SqlFunction<String> deletion = session -> executeSql(session, "DELETE FROM prices");
      var commit =
          executor.submit(
              () -> cluster.evaluate(WRITER, context -> writer.runTransaction(context, deletion)));
      waitUntilWaiterEnds();
      executeSql(locker, "ROLLBACK");

      assertThat(commit).succeedsWithin(StoreCluster.TIMEOUT);
    }
  }

  private void waitUntilWaiterEnds() {
    List<String> waiterIds = new ArrayList<>();
    waitUntil(() -> waiterIds.addAll(Connections.queryColumn(connection, WAITERS_SQL)));
    waitUntil(
        () -> !Connections.queryColumn(connection, WAITERS_SQL).contains(waiterIds.getFirst()));
  }
}
