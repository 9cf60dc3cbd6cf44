package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.jdbc.Connections;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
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

  private void waitUntilWaiterEnds() {
    List<String> waiterIds = new ArrayList<>();
    waitUntil(() -> waiterIds.addAll(Connections.queryColumn(connection, WAITERS_SQL)));
    waitUntil(
        () -> !Connections.queryColumn(connection, WAITERS_SQL).contains(waiterIds.getFirst()));
  }
}
