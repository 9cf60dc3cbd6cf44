package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.postgres.generation.Generation;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A role that is not that of a service cannot stop commits or hits. */
final class PrivilegeTest extends TrackerTestBase {
  private static final String UPDATE = "UPDATE prices SET cents = 5";

  static final List<String> CALLS =
      List.of(
          "advance_generation(pulse.get_generation(), pulse.get_generation() + 1)",
          "renew_lease(-1, pulse.get_generation(), pulse.get_generation() + 1)",
          "bind_cluster((SELECT cluster_id FROM pulse.binding), 86400000)");

  @AutoClose private Connection viewer;

  @BeforeEach
  void connectViewer() throws SQLException {
    commitSql(
        """
        DROP ROLE IF EXISTS viewer, staff; CREATE ROLE staff; CREATE ROLE viewer LOGIN NOINHERIT IN ROLE staff;
        CREATE VIEW offers AS TABLE prices; CREATE VIEW best_offers AS TABLE offers;
        GRANT USAGE ON SCHEMA public TO PUBLIC;
        CREATE FUNCTION set_prices() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'UPDATE prices SET cents = 5';
        CREATE VIEW unrelated AS SELECT 1; GRANT SELECT ON unrelated TO PUBLIC
        """);
    viewer = DriverManager.getConnection(server.getUrl().replace("user=postgres", "user=viewer"));
  }

  /** Runs {@code sql} as the viewer, as if no service had shown its key. */
  @CanIgnoreReturnValue
  private String executeWithoutKey(String sql) throws Exception {
    // The lock of the advance keeps the tracker from setting the key meanwhile.
    executeSql(
        connection,
        "BEGIN; SELECT pulse.advance_generation(0, 0); SELECT setval('pulse.service_key_hash', 0); SET LOCAL SESSION AUTHORIZATION viewer");
    try (AutoCloseable _ = () -> executeSql(connection, "ROLLBACK")) {
      return executeSql(connection, sql);
    }
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void refusesRoleWithoutPrivileges(String call) throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(viewer, "CREATE TEMP VIEW own_prices AS TABLE prices");

    assertThatThrownBy(() -> executeWithoutKey("SELECT pulse." + call))
        .hasMessageContainingAll("role viewer has no privilege", "GRANT UPDATE ON SEQUENCE");

    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void refusesReaderWithoutServiceKey(String call) throws SQLException {
    commitSql("GRANT pg_read_all_data TO viewer; GRANT SELECT ON prices TO viewer");
    cacheQuery(createPriceQuery(1));

    for (String key : List.of("", "guess")) {
      executeSql(viewer, "SET pulse.service_key = '" + key + "'");
      assertThatThrownBy(() -> executeSql(viewer, "SELECT pulse." + call))
          .hasMessageContaining("role viewer has not shown the service key");
    }

    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"extended", "simple"})
  void readOnlyServiceCachesAfterAnotherHasShownTheKey(String queryMode) throws SQLException {
    var database = StoreCopyTest.createDatabase(connection, "keyed_" + queryMode);
    database.setProperty("preferQueryMode", queryMode);
    try (Connection admin = database.getConnection();
        var first = new PostgresTracker(database)) {
      executeSql(admin, "GRANT SELECT ON prices TO PUBLIC");
      cluster.callUntilCached(READER, SCRIPT, addQueryScript(first, "TABLE prices"));
      first.close();
      executeSql(
          admin, "UPDATE pulse.installation SET lease_ms = 1"); // The next one must bind too.
      database.setUser("viewer");
      try (var second = new PostgresTracker(database)) {
        assertThat(cluster.callUntilCached(READER, SCRIPT, addQueryScript(second, "TABLE prices")))
            .isEqualTo("1");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (id) ON prices TO viewer",
        "DELETE ON prices TO viewer",
        "SELECT ON best_offers TO viewer",
        "SELECT ON prices TO staff",
        "UPDATE ON SEQUENCE pulse.generation TO viewer",
        "EXECUTE ON FUNCTION set_prices TO viewer"
      })
  void acceptsRoleOfService(String privilege) throws Exception {
    commitSql("GRANT " + privilege);

    assertThat(executeWithoutKey("SELECT pulse.advance_generation(0, 0) > 0")).isEqualTo("t");
  }

  @Test
  void advisoryLocksStopNeitherCommitsNorTheLease() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(
        viewer,
        "SELECT pg_advisory_lock(source_id), pg_advisory_lock(hashtextextended('pulse.generation', 0)) FROM pulse.installation");
    long number = Generation.fetch(connection).number();

    assertFresh(createPriceQuery(1), "100", "SET LOCAL lock_timeout = '5s';" + UPDATE, "5");
    waitUntil(() -> Generation.fetch(connection).number() > number);
  }

  @Test
  void indirectWriterBindsDatabase() throws SQLException {
    var database = StoreCopyTest.createDatabase(connection, "unbound");
    try (Connection admin = database.getConnection()) {
      executeSql(
          admin,
          "CREATE FUNCTION set_prices() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'UPDATE prices SET cents = 5'");
      database.setUser("viewer");
      try (var writer = new PostgresTracker(database)) {
        writer.runTransaction(
            cluster.getInstance(WRITER), session -> executeSql(session, "SELECT set_prices()"));
      }
      assertThat(executeSql(admin, "SELECT cents FROM prices")).isEqualTo("5");
    }
  }

  @Test
  void acceptsRoleThatCanCreateTheFirstTable() throws Exception {
    commitSql("SELECT pulse.untrack_table('prices'); GRANT CREATE ON SCHEMA public TO viewer");

    assertThat(executeWithoutKey("SELECT pulse.advance_generation(0, 0) > 0")).isEqualTo("t");
  }

  @Test
  void cachesForRoleThatCannotReadMemberships() throws Exception {
    commitSql("GRANT SELECT ON prices TO viewer; REVOKE SELECT ON pg_auth_members FROM PUBLIC");
    try (AutoCloseable _ =
        () -> executeSql(connection, "GRANT SELECT ON pg_auth_members TO PUBLIC")) {
      assertFresh(createPriceQuery(1).withSetup("SET ROLE viewer"), "100", UPDATE, "5");
    }
  }
}
