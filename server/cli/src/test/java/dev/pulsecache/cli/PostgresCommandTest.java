package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.postgres.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PostgresCommandTest {
  @Test
  void execCommitsWhatTheDatabaseOtherwiseRefuses(@TempDir Path directory) throws Exception {
    var cli = new PulseCli(directory);
    Files.writeString(directory.resolve("cluster.yaml"), "store: {shards: 1}");
    Files.writeString(
        directory.resolve("job.sql"), "\uFEFFINSERT INTO prices VALUES (7);\r\nTABLE prices;\r\n");
    try (var server = PostgresServer.start();
        var connection = server.openConnection();
        var statement = connection.createStatement();
        AutoCloseable _ = () -> cli.runCommand("down")) {
      statement.execute("CREATE TABLE prices (id int)");
      cli.getOutput("postgres", "install", "--url", server.getUrl());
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

      var failure = cli.runCommand("postgres", "exec", "--url", server.getUrl(), "TABLE absent");
      assertThat(failure.exitStatus()).isOne();
      assertThat(failure.errorOutput())
          .contains("\"absent\" does not exist")
          .doesNotContain("\tat ");
    }
  }
}
