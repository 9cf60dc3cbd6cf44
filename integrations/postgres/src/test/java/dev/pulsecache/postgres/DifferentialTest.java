package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.pulsecache.postgres.QueryGenerator.GeneratedQuery;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs generated queries with and without the cache after each generated write or migration, and
 * compares every answer. {@code -Ddifferential.first_seed} and {@code -Ddifferential.seeds} select
 * a longer campaign.
 */
final class DifferentialTest extends TrackerTestBase {
  private static final int QUERY_COUNT = 90;
  private static final int STEP_COUNT = 60;
  private static final int MIGRATION_INTERVAL = 12;

  private record Case(GeneratedQuery query, int sessionIndex, int script) {}

  private static boolean hasFailed;

  private final List<Connection> sessions = new ArrayList<>();
  private int answerCount;
  private int hitCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("differential.first_seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("differential.seeds", 1));
  }

  @BeforeAll
  static void createRole() throws SQLException {
    try (Connection admin = server.openConnection()) {
      executeSql(admin, "CREATE ROLE readers; CREATE ROLE reader IN ROLE readers");
    }
  }

  @AfterEach
  void closeSessions() throws SQLException {
    for (Connection session : sessions) {
      session.close();
    }
    executeSql(connection, TestSql.DEFER_DEADLOCK_CHECK + "DROP SCHEMA pulse, tenant CASCADE");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyAnswerEqualsTheUncachedOne(long seed) throws SQLException {
    assumeFalse(hasFailed, "an earlier seed has failed");
    hasFailed = true;
    compareAnswers(seed, TRUST_ROLE_CHANGES, "");
    hasFailed = false;
    assertHitCount(seed);
  }

  @Test
  void everyAnswerEqualsTheUncachedOneWithDefaultSettings() throws SQLException {
    compareAnswers(0, "", "ANALYZE a, b, c, d_parent, untracked");
    assertThat(hitCount).isPositive();
  }

  @Test
  void everyAnswerEqualsTheUncachedOneWithoutDeclaration() throws SQLException {
    // With $user in the path, the tenant's namesakes would need the declaration.
    compareAnswers(0, "SET search_path = public;", "ANALYZE a, b, c, d_parent, untracked");
    assertHitCount(0);
  }

  private void assertHitCount(long seed) {
    System.out.printf(
        "seed %d: %d answers, %d hits directly after a change%n", seed, answerCount, hitCount);
    assertThat(hitCount).isGreaterThan(answerCount / 5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "get_column_seed(table_key bigint, column_name text) RETURNS bigint LANGUAGE sql RETURN 0",
        "mark_schema_changed() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'"
      })
  void detectsWeakenedTracking(String function) {
    // The poll would see some migrations in hash_catalog, and could drop the stale results first.
    String weakening =
        "SET LOCAL pulse.is_installing = on; CREATE OR REPLACE FUNCTION pulse."
            + function
            + "; CREATE OR REPLACE FUNCTION pulse.hash_catalog() RETURNS bigint LANGUAGE sql RETURN 0";
    assertThatThrownBy(() -> compareAnswers(0, "", weakening))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("step");
  }

  private void compareAnswers(long seed, String sessionSql, String schemaSql) throws SQLException {
    var choices = new Choices(seed);
    var changes = new ChangeGenerator(choices);
    commitSql(changes.generateSchema() + ";" + schemaSql);
    for (String settings : ChangeGenerator.SESSION_SETTINGS) {
      sessions.add(
          DriverManager.getConnection(
              server.getUrl() + (settings.isEmpty() ? "&preferQueryMode=simple" : "")));
      // Without statistics, the estimates of some generated joins would turn on JIT compilation.
      executeSql(sessions.getLast(), "SET jit = off;" + sessionSql + settings);
    }
    List<Case> cases = new ArrayList<>();
    for (int index = 0; index < QUERY_COUNT; index++) {
      cases.add(
          createCase(QueryGenerator.generateQuery(choices), choices.chooseIndex(sessions.size())));
    }
    // The few generated queries with these expressions may have no rows.
    for (String expression : QueryGenerator.IMPLICIT_INPUTS) {
      cases.add(createCase(new GeneratedQuery("SELECT " + expression, List.of()), 0));
    }
    String change = "";
    for (int step = 0; step < STEP_COUNT; step++) {
      waitUntil(() -> listBlocks().isEmpty());
      for (Case testCase : cases) {
        answerCount++;
        hitCount += cluster.isCached(READER, SCRIPT, testCase.script) ? 1 : 0;
        assertThat(cluster.call(READER, SCRIPT, testCase.script))
            .as("seed %d, step %d, after %s: %s", seed, step, change, testCase)
            .isEqualTo(fetchAnswer(sessions.get(testCase.sessionIndex), testCase.query));
      }
      boolean isMigration = step % MIGRATION_INTERVAL == MIGRATION_INTERVAL / 2;
      change = isMigration ? changes.generateMigration() : changes.generateWrite();
      applyChange(change);
      if (step % MIGRATION_INTERVAL == 0) {
        applyChange(ChangeGenerator.ROW_TYPE_CHANGE);
      }
      if (isMigration) {
        // A prepared statement would otherwise miss that a new table hides the one that it reads.
        for (Connection session : sessions) {
          executeSql(session, "DISCARD PLANS");
        }
      }
    }
  }

  private Case createCase(GeneratedQuery query, int sessionIndex) {
    return new Case(
        query,
        sessionIndex,
        addScript(
            context ->
                fetchAnswer(tracker.wrapConnection(sessions.get(sessionIndex), context), query)));
  }

  private static String fetchAnswer(Connection session, GeneratedQuery query) {
    try {
      return TestSql.queryRows(session, query.sql(), query.parameters());
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }

  /** Skips the barrier if the database permits that. */
  private void applyChange(String sql) {
    try {
      executeSql(connection, sql);
    } catch (SQLException e) {
      if (e.getMessage().contains(REFUSAL)) {
        commitSql(sql);
      }
    }
  }
}
