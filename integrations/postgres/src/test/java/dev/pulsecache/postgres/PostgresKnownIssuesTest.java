package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs. A poll can hide them by chance, so each alternates between two states. */
final class PostgresKnownIssuesTest extends TrackerTestBase {
  private static final String SUM_SQL = "SELECT sum(cents) FROM prices";
  private static final int CHANGE_COUNT = 20;

  private final TestDataSource pool = new TestDataSource(server.getUrl());

  @AutoClose
  private final PostgresTracker readerTracker =
      PostgresTracker.createForTrustedPool(pool, Set.of("role"));

  @Test
  @ExpectedToFail(
      value = "A role that psql denies all access gets hits, not errors, until the next poll",
      withExceptions = AssertionError.class)
  void readFailsAfterRoleChangeOnPlainConnection() throws SQLException {
    commitSql(
        "CREATE ROLE staff; CREATE ROLE reader; GRANT USAGE ON SCHEMA public TO reader; GRANT SELECT ON prices TO staff");
    pool.setupSql = "SET ROLE reader";
    int script = addQueryScript(readerTracker, SUM_SQL);

    for (int index = 0; index < CHANGE_COUNT; index++) {
      executeSql(connection, "GRANT staff TO reader");
      cluster.callUntilCached(READER, SCRIPT, script);
      executeSql(connection, "REVOKE staff FROM reader");
      assertThatThrownBy(() -> cluster.call(READER, SCRIPT, script));
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "While the old primary runs, a commit that a promoted standby lacks stays a hit until the next poll",
      withExceptions = AssertionError.class)
  void readIsFreshAfterPromotionOfLaggingStandby() throws Exception {
    cacheQuery(createPriceQuery(1));
    try (PostgresServer standby = server.startStandby()) {
      standby.promote();
      commitSql("DELETE FROM prices");

      int script = addQueryScript(readerTracker, SUM_SQL);
      for (int index = 0; index < CHANGE_COUNT; index++) {
        String previous = cluster.callUntilCached(READER, SCRIPT, script);
        pool.setUrl((index % 2 == 0 ? standby : server).getUrl());
        assertThat(cluster.call(READER, SCRIPT, script)).isNotEqualTo(previous);
      }
    }
  }
}
