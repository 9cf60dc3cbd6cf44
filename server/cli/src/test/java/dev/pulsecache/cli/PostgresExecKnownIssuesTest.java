package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class PostgresExecKnownIssuesTest {
  @AutoClose private static PostgresServer server;

  @BeforeAll
  static void startServer() throws Exception {
    server = PostgresServer.start();
  }

  @Test
  @ExpectedToFail(
      value = "The command uses the client's time zone, not that of the server's file",
      withExceptions = AssertionError.class)
  void execUsesTheTimeZoneOfTheServer() throws Exception {
    try (var connection = server.openConnection();
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE ROLE app LOGIN; CREATE TABLE offers (starts_at timestamptz); GRANT ALL ON offers TO app");
      statement.execute("ALTER SYSTEM SET timezone = 'Pacific/Marquesas'");
      statement.execute("SELECT pg_reload_conf()");
    }

    assertThat(PostgresCommandTest.insertMidnight(server, "app")).isEqualTo("2030-01-02T09:30:00Z");
  }
}
