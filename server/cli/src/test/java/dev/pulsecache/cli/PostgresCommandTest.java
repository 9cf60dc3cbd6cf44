package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.postgres.PostgresServer;
import dev.pulsecache.transport.DevelopmentCertificates;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

final class PostgresCommandTest {
  @Test
  void missingUrlNamesOptionAndEnvironmentVariable() {
    assertThatThrownBy(() -> new PostgresCommand.DatabaseOption().createDataSource())
        .hasMessageStartingWith("--url or PULSE_POSTGRES_URL: expected jdbc:postgresql://");
  }

  @Test
  void execRefusesUndecodableArgument() {
    assertThatThrownBy(
            () ->
                new PostgresCommand()
                    .executeSql(
                        new PostgresCommand.DatabaseOption(),
                        new PostgresCommand.ClusterOption(),
                        null,
                        "SELECT 'K\uFFFDse'"))
        .hasMessageContaining("locale");
  }

  @Test
  void execParsesTimesWithTheDefaultsOfTheDatabase() throws Exception {
    try (var server = PostgresServer.start();
        var connection = server.openConnection();
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE ROLE app LOGIN; CREATE TABLE offers (starts_at timestamptz); GRANT ALL ON offers TO app");
      Instant expected = insertMidnight(server, "postgres");
      statement.execute("ALTER SYSTEM SET timezone = 'Pacific/Marquesas'"); // It is not reloaded.
      assertThat(insertMidnight(server, "postgres")).isEqualTo(expected);

      statement.execute(
          "ALTER DATABASE postgres SET timezone = 'Europe/Berlin'; ALTER DATABASE postgres SET datestyle = 'SQL, DMY'");
      statement.execute("ALTER ROLE app SET timezone = 'Asia/Tokyo'");
      assertThat(insertMidnight(server, "postgres")).isEqualTo("2030-01-31T23:00:00Z");
      assertThat(insertMidnight(server, "app")).isEqualTo("2030-01-31T15:00:00Z");
      statement.execute("ALTER ROLE app SET datestyle = ISO");
      assertThat(insertMidnight(server, "app")).isEqualTo("2030-01-01T15:00:00Z");
    }
  }

  @Test
  void execUsesTheTimeZoneOfTheServer(@TempDir Path directory) throws Exception {
    try (var server = PostgresServer.start()) {
      try (var connection = server.openConnection();
          var statement = connection.createStatement()) {
        statement.execute(
            "CREATE ROLE app LOGIN; CREATE TABLE offers (starts_at timestamptz); GRANT ALL ON offers TO app");
        statement.execute("ALTER SYSTEM SET timezone = 'Pacific/Marquesas'");
      }
      server.crashAndRestart();
      assertThat(insertMidnight(server, "app")).isEqualTo("2030-01-02T09:30:00Z");

      TlsConfig files = DevelopmentCertificates.createFiles(directory, "shop", List.of("other"));
      server.enableTls(files);
      String url = server.getUrl() + "&sslrootcert=" + files.trustedCertificatesFile();
      for (String mode : List.of("disable", "verify-ca")) {
        assertThat(insertMidnight(url + "&sslmode=" + mode, "app"))
            .isEqualTo("2030-01-02T09:30:00Z");
      }
      assertThatThrownBy(() -> insertMidnight(url + "&sslmode=verify-full", "app"))
          .hasMessageContaining("hostname");
      String factoryUrl =
          url + "&sslmode=verify-ca&sslfactory=org.postgresql.ssl.DefaultJavaSSLFactory";
      assertThatThrownBy(() -> insertMidnight(factoryUrl, "app"))
          .hasCauseInstanceOf(SSLException.class);
    }
  }

  @Test
  void execRefusesConnectionThatHidesTheTimeZoneOfTheServer() {
    var dataSource = new PGSimpleDataSource();
    dataSource.setGssEncMode("require");

    assertThatThrownBy(() -> TimeZoneSocketFactory.configureDataSource(dataSource))
        .hasMessageContaining("PGTZ");
  }

  private static Instant insertMidnight(PostgresServer server, String user) throws Exception {
    return insertMidnight(server.getUrl(), user);
  }

  private static Instant insertMidnight(String url, String user) throws Exception {
    var dataSource = new PGSimpleDataSource();
    dataSource.setUrl(url);
    dataSource.setUser(user);
    TimeZoneSocketFactory.configureDataSource(dataSource);
    try (var connection = dataSource.getConnection();
        var statement = connection.createStatement()) {
      var _ =
          new SqlScript("TRUNCATE offers; INSERT INTO offers VALUES ('01/02/2030')")
              .commitChanges(connection);
      var rows = statement.executeQuery("TABLE offers");
      rows.next();
      return rows.getObject(1, OffsetDateTime.class).toInstant();
    }
  }

  @Test
  void execCommitsWhatTheDatabaseOtherwiseRefuses(@TempDir Path directory) throws Exception {
    var cli = new PulseCli(directory);
    Files.writeString(directory.resolve("cluster.yaml"), "store: {shards: 1}");
    Files.writeString(
        directory.resolve("job.sql"), "\uFEFFINSERT INTO prices VALUES (7);\r\nTABLE prices;\r\n");
    try (var server = PostgresServer.startWithDefaults();
        var connection = server.openConnection();
        var statement = connection.createStatement();
        AutoCloseable _ = () -> cli.runCommand("down")) {
      statement.execute("CREATE TABLE prices (id int)");
      statement.execute("ALTER SYSTEM SET timezone = 'Pacific/Marquesas'");
      statement.execute("SELECT pg_reload_conf()");
      String declaration = "ALTER DATABASE postgres SET pulse.trust_role_changes = on";
      assertThat(cli.getOutput("postgres", "install", "--url", server.getUrl()))
          .contains(declaration);
      var defaults = statement.executeQuery("SELECT setconfig::text FROM pg_db_role_setting");
      defaults.next();
      assertThat(defaults.getString(1)).contains("TimeZone=Pacific/Marquesas", "DateStyle=ISO");
      statement.execute(declaration);
      cli.getOutput("postgres", "track", "--url", server.getUrl(), "prices", "id");
      assertThatThrownBy(() -> statement.execute("INSERT INTO prices VALUES (1)"))
          .hasMessageContaining("pulse postgres exec");

      statement.execute("CREATE TABLE shops (id int PRIMARY KEY)");
      assertThat(cli.getOutput("postgres", "track-schema", "--url", server.getUrl(), "public"))
          .isEqualTo("Tracking prices.\nTracking shops.\n");
      cli.getOutput("postgres", "detach", "--url", server.getUrl());
      statement.execute("INSERT INTO shops VALUES (1)");
      assertThat(cli.getOutput("postgres", "status", "--url", server.getUrl()))
          .contains("detached", "shops (id)");

      cli.getOutput("up", "--config", "cluster.yaml");
      cli.getOutput("postgres", "attach", "--url", server.getUrl());
      assertThatThrownBy(() -> statement.execute("DELETE FROM shops"))
          .hasMessageContaining("pulse postgres exec");
      assertThat(cli.getOutput("postgres", "exec", "--url", server.getUrl(), "--file", "job.sql"))
          .isEqualTo("7\nCommitted. Changed rows: 1\n");
      Files.writeString(
          directory.resolve("job.sql"),
          "BEGIN;\nSET LOCAL app.actor = 'a';\nDELETE FROM prices;\nCOMMIT;\n");
      assertThat(cli.getOutput("postgres", "exec", "--url", server.getUrl(), "--file", "job.sql"))
          .isEqualTo("Committed. Changed rows: 1\n");
      assertThat(statement.executeQuery("TABLE prices").next()).isFalse();
      assertThatThrownBy(() -> new SqlScript("COPY prices FROM stdin;\n1\n\\.\n"))
          .hasMessageContaining("standard input");
      assertThatThrownBy(() -> new SqlScript("BEGIN; DELETE FROM prices; ROLLBACK;"))
          .hasMessageContaining("ROLLBACK");

      statement.execute("ALTER DATABASE postgres SET timezone = 'Pacific/Marquesas'");
      String[] arguments = {
        "postgres", "exec", "--url", server.getUrl(), "RESET timezone; SHOW timezone"
      };
      assertThat(cli.getOutput(arguments)).startsWith("Pacific/Marquesas");
      ProcessBuilder command = cli.createCommand(arguments).redirectErrorStream(true);
      command.environment().put("PGTZ", "Asia/Tokyo");
      assertThat(command.start().inputReader().readAllLines()).contains("Asia/Tokyo");

      var failure = cli.runCommand("postgres", "exec", "--url", server.getUrl(), "TABLE absent");
      assertThat(failure.exitStatus()).isOne();
      assertThat(failure.errorOutput())
          .contains("\"absent\" does not exist")
          .doesNotContain("\tat ");
    }
  }
}
