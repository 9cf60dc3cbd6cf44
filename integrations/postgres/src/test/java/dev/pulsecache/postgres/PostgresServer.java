package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.local.LocalPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Assumptions;

/** The PostgreSQL server of a test. */
public final class PostgresServer implements AutoCloseable {
  private final LocalPostgres process = LocalPostgres.allocateServer(List.of());

  private PostgresServer() throws IOException {}

  /** Like {@link #startWithDefaults}, with the declaration under which every role gets hits. */
  public static PostgresServer start() throws IOException {
    PostgresServer server = startWithDefaults();
    try (Connection connection = server.openConnection()) {
      Connections.executeSql(
          connection, "ALTER DATABASE postgres SET pulse.trust_role_changes = on");
    } catch (SQLException e) {
      server.close();
      throw new IOException(e);
    }
    return server;
  }

  /** Skips the test if PostgreSQL is not installed, except in CI. */
  public static PostgresServer startWithDefaults() throws IOException {
    Assumptions.assumeTrue(
        LocalPostgres.isInstalled() || "true".equals(System.getenv("CI")),
        "PostgreSQL is not installed");
    var server = new PostgresServer();
    server.process.initializeData();
    server.process.appendSettings("max_prepared_transactions = 2");
    server.startProcess();
    return server;
  }

  /** Starts a streaming replica of this server. */
  public PostgresServer startStandby() throws IOException {
    var standby = new PostgresServer();
    standby.process.copyData(process);
    standby.startProcess();
    return standby;
  }

  /** Returns the JDBC URL of the superuser. */
  public String getUrl() {
    return process.getUrl();
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getUrl());
  }

  /** Turns a standby into a primary. */
  public void promote() throws IOException {
    process.promoteStandby();
  }

  /** Stops the server without a checkpoint, and waits for its crash recovery. */
  public void crashAndRestart() throws IOException {
    stopProcess();
    startProcess();
  }

  /** Restarts the server with a certificate. It still accepts plain connections. */
  public void enableTls(TlsConfig files) throws IOException {
    Path dataDirectory = process.getDataDirectory();
    for (Path file :
        List.of(
            Files.copy(files.certificateFile(), dataDirectory.resolve("server.crt")),
            Files.copy(files.privateKeyFile(), dataDirectory.resolve("server.key")))) {
      Files.setOwner(file, Files.getOwner(dataDirectory));
    }
    process.appendSettings("ssl = on");
    crashAndRestart();
  }

  String readLog() throws IOException {
    return Files.readString(process.getDataDirectory().resolveSibling("server.log"));
  }

  void startProcess() throws IOException {
    process.startProcess();
  }

  /** Stops the server without a checkpoint. */
  void stopProcess() throws IOException {
    process.stopProcess();
  }

  /** Returns the output of {@code sql} in a new session that overrides no setting. */
  @CanIgnoreReturnValue
  String runPsql(String sql) throws IOException {
    return process.runPsql(sql);
  }

  @Override
  public void close() throws IOException {
    process.deleteServer();
  }
}
