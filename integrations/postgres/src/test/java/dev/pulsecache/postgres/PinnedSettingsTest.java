package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.ExternalDeclaration.SESSION_QUERY;
import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reload of the server's configuration changes no cached result. */
final class PinnedSettingsTest extends TrackerTestBase {
  private static final String BYTES_SQL = "SELECT id::text::bytea::text FROM prices WHERE id = 1";

  @AfterEach
  void resetConfiguration() throws SQLException {
    reloadConfiguration("RESET ALL");
    executeSql(connection, "ALTER DATABASE postgres RESET ALL");
  }

  private void setByteaOutput(String format) throws SQLException {
    reloadConfiguration("SET bytea_output = " + format);
  }

  private void reloadConfiguration(String change) throws SQLException {
    String loadTime = executeSql(connection, "SELECT pg_conf_load_time()");
    executeSql(connection, "ALTER SYSTEM " + change);
    executeSql(connection, "SELECT pg_reload_conf()");
    waitUntil(() -> !executeSql(connection, "SELECT pg_conf_load_time()").equals(loadTime));
  }

  @Test
  void hitEqualsUncachedReadAfterReloadOfConfiguration() throws SQLException {
    int script = addQueryScript(tracker, BYTES_SQL);
    for (int index = 0; index < 20; index++) {
      cluster.callUntilCached(READER, SCRIPT, script);

      setByteaOutput(index % 2 == 0 ? "escape" : "hex");

      try (Connection newSession = server.openConnection()) {
        assertThat(cluster.call(READER, SCRIPT, script))
            .isEqualTo(executeSql(connection, BYTES_SQL))
            .isEqualTo(executeSql(newSession, BYTES_SQL));
      }
    }
  }

  /** Unlike the JDBC driver, psql and many of a sidecar's clients set no time zone. */
  @Test
  void sessionOfExternalClientKeepsItsTimeZoneOrIsNotCached() throws Exception {
    // The session's hash changes when the tracker attaches the database.
    cluster.callUntilCached(READER, SCRIPT, addQueryScript(tracker, BYTES_SQL));
    assertThat(server.runPsql(SESSION_QUERY)).contains("TimeZone", "pulse postgres install");

    server.runPsql("SELECT pulse.pin_settings()");
    String session = server.runPsql(SESSION_QUERY);
    String timeZone = server.runPsql("SHOW TimeZone");
    reloadConfiguration("SET TimeZone = 'Pacific/Marquesas'");

    assertThat(server.runPsql("SHOW TimeZone")).isEqualTo(timeZone);
    assertThat(server.runPsql(SESSION_QUERY)).isEqualTo(session).matches("-?\\d+");
  }

  @Test
  void dependsOnTablesOfViewWhileTheServerPrintsParseTrees() throws SQLException {
    executeSql(connection, "CREATE VIEW offers AS TABLE prices");
    reloadConfiguration("SET debug_print_parse = on");

    assertFresh(
        new Query("SELECT cents FROM offers WHERE id = 1"),
        "100",
        "UPDATE prices SET cents = 5",
        "5");
  }

  @Test
  void reloadDoesNotTurnOffEventTriggers() throws SQLException {
    assumeTrue(connection.getMetaData().getDatabaseMajorVersion() >= 17);
    reloadConfiguration("SET event_triggers = off");

    assertThatThrownBy(() -> executeSql(connection, "ALTER TABLE prices DROP cents"))
        .hasMessageContaining(REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SYSTEM SET event_triggers = off", "ROLE migrator SET event_triggers = false"})
  void doesNotCacheWhileEventTriggersMayBeOff(String change) throws Exception {
    assumeTrue(connection.getMetaData().getDatabaseMajorVersion() >= 17);
    int script = addQueryScript(tracker, BYTES_SQL);
    executeSql(connection, "CREATE ROLE migrator");
    try (AutoCloseable _ = () -> executeSql(connection, "DROP ROLE migrator")) {
      cluster.callUntilCached(READER, SCRIPT, script);

      executeSql(connection, "ALTER " + change);

      assertDropped(script);
      assertMissMessage(script, "event_triggers is off");
    }
  }

  @Test
  void doesNotCacheWhileOnlyTheRunningServerHasEventTriggersOff() throws SQLException {
    assumeTrue(connection.getMetaData().getDatabaseMajorVersion() >= 17);
    executeSql(connection, "ALTER DATABASE postgres RESET event_triggers");
    reloadConfiguration("SET event_triggers = off");
    executeSql(connection, "ALTER SYSTEM RESET event_triggers");

    assertMissMessage(addQueryScript(tracker, BYTES_SQL), "event_triggers is off");
  }

  @Test
  void doesNotCacheUntilSettingIsPinned() throws SQLException {
    executeSql(connection, "ALTER DATABASE postgres RESET bytea_output");
    int script = addQueryScript(tracker, BYTES_SQL);
    try (Connection earlierSession = server.openConnection()) {
      assertMissMessage(script, "bytea_output", "pulse postgres install");
      setByteaOutput("escape");
      assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("1");

      PostgresSchema.installSchema(earlierSession);

      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("1");
      assertThat(executeSql(earlierSession, SESSION_QUERY)).contains("open new connections");
    }
  }

  @Test
  void installationKeepsDefaultsOfTheDatabaseAndIgnoresThoseOfItsSession() throws SQLException {
    executeSql(connection, "ALTER DATABASE postgres RESET ALL");
    try (Connection installer =
        DriverManager.getConnection(server.getUrl() + "&currentSchema=other")) {
      executeSql(connection, "ALTER DATABASE postgres SET bytea_output = escape");

      PostgresSchema.installSchema(installer);
    }

    assertThat(executeSql(connection, "SELECT setconfig FROM pg_db_role_setting"))
        .contains("bytea_output=escape", "array_nulls=on")
        .doesNotContain("search_path", "TimeZone");
  }
}
