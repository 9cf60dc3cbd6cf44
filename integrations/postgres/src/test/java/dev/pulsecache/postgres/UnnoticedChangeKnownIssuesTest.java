package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pulsecache.postgres.jdbc.Connections;
import java.sql.SQLException;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs: changes of which PostgreSQL informs no other session before they take effect. */
final class UnnoticedChangeKnownIssuesTest extends TrackerTestBase {
  private static final String SUM_SQL = "SELECT sum(cents) FROM prices";

  /** A poll can hide one stale hit by chance. */
  private static final int CHANGE_COUNT = 20;

  private final TestDataSource pool = new TestDataSource(server.getUrl());

  @AutoClose
  private final PostgresTracker readerTracker =
      PostgresTracker.createForTrustedPool(pool, Set.of("role", "search_path"));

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

  @Test
  @ExpectedToFail(
      value =
          "With pulse.trust_role_changes, a role that loses its access in psql has hits until the next poll",
      withExceptions = AssertionError.class)
  void readFailsAfterRoleLosesAccessDespiteDeclaration() throws SQLException {
    commitSql(
        "CREATE ROLE staff; CREATE ROLE clerk; GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT SELECT ON prices TO staff");
    pool.setupSql = TRUST_ROLE_CHANGES + "SET ROLE clerk";
    int script = addQueryScript(readerTracker, SUM_SQL);

    for (int index = 0; index < CHANGE_COUNT; index++) {
      commitSql("GRANT staff TO clerk");
      cluster.callUntilCached(READER, SCRIPT, script);
      executeSql(connection, "REVOKE staff FROM clerk");
      assertThat(catchThrowable(() -> cluster.call(READER, SCRIPT, script))).isNotNull();
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "EXPLAIN ANALYZE CREATE TABLE AS fires no event trigger, so hits continue until the next poll",
      withExceptions = AssertionError.class)
  void readIsFreshAfterExplainCreatesTableThatHidesAnother() throws Exception {
    commitSql("CREATE SCHEMA first");
    pool.setupSql = TRUST_ROLE_CHANGES + "SET search_path = first, public";
    int script = addQueryScript(readerTracker, SUM_SQL);

    try (AutoCloseable _ = () -> commitSql("DROP SCHEMA first CASCADE")) {
      for (int index = 0; index < CHANGE_COUNT; index++) {
        cluster.callUntilCached(READER, SCRIPT, script);
        executeSql(connection, "EXPLAIN ANALYZE CREATE TABLE first.prices AS SELECT 7 AS cents");
        assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("7");
        commitSql("DROP TABLE first.prices");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "ALTER ROLE ... SET fires no event trigger, so hits differ from a new session's answer until the next poll",
      withExceptions = AssertionError.class)
  void readIsFreshAfterChangeOfDefault() throws Exception {
    int script =
        addQueryScript(readerTracker, "SELECT cents * interval '1 day' FROM prices WHERE id = 1");

    try (AutoCloseable _ = () -> executeSql(connection, "ALTER ROLE postgres RESET ALL")) {
      for (int index = 0; index < CHANGE_COUNT; index++) {
        String previous = cluster.callUntilCached(READER, SCRIPT, script);
        executeSql(
            connection,
            "ALTER ROLE postgres SET IntervalStyle = "
                + (index % 2 == 0 ? "iso_8601" : "postgres"));
        assertThat(cluster.call(READER, SCRIPT, script)).isNotEqualTo(previous);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "No poll notices a superuser's edit of the catalog",
      withExceptions = AssertionError.class)
  void readIsFreshAfterEditOfCatalog() throws SQLException {
    commitSql("CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE prices ADD mood mood DEFAULT 'sad'");
    int script = addQueryScript(readerTracker, "SELECT mood FROM prices WHERE id = 1");

    for (int index = 0; index < CHANGE_COUNT; index++) {
      cluster.callUntilCached(READER, SCRIPT, script);
      executeSql(connection, "UPDATE pg_enum SET enumlabel = '" + index + "'");
      assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo(String.valueOf(index));
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "After a forward step of the database's clock, a copy of the store does not wait for the lease",
      withExceptions = AssertionError.class)
  void copyWaitsForLeaseAfterClockStepsForward() throws SQLException {
    cacheQuery(createPriceQuery(1));

    executeSql(
        connection,
        """
        BEGIN; SET LOCAL pulse.is_installing = on;
        CREATE OR REPLACE FUNCTION pulse.get_clock_ms() RETURNS bigint
        RETURN extract(epoch FROM clock_timestamp() + interval '1 hour') * 1000
        """);

    assertThat(Connections.queryLong(connection, "SELECT delay_ms FROM pulse.renew_lease(2, 0, 0)"))
        .isPositive();
  }
}
