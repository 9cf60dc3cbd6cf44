package dev.pulsecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.postgres.jdbc.Connections;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/**
 * A PostgreSQL server in a temporary directory. PostgreSQL refuses to run as root, so under root it
 * runs as the {@code postgres} user.
 */
public final class PostgresServer implements AutoCloseable {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  /** No outbound connection uses this address, so none takes the port during a restart. */
  private final String host = "127.0.9." + ThreadLocalRandom.current().nextInt(1, 255);

  private final Path directory = Files.createTempDirectory("pulse-postgres");
  private final int port;

  private PostgresServer() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(host))) {
      port = socket.getLocalPort();
    }
    if (IS_ROOT) {
      var users = directory.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(directory, users.lookupPrincipalByName("postgres"));
    }
  }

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
        findProgram("initdb").isPresent() || "true".equals(System.getenv("CI")),
        "PostgreSQL is not installed");
    var server = new PostgresServer();
    server.runProgram(
        "initdb",
        "--auth=trust",
        "--username=postgres",
        "--encoding=UTF8",
        "--no-locale",
        "--no-sync");
    server.startProcess();
    return server;
  }

  /** Starts a streaming replica of this server. */
  public PostgresServer startStandby() throws IOException {
    var standby = new PostgresServer();
    standby.runProgram(
        "pg_basebackup",
        "--host=" + host,
        "--port=" + port,
        "--username=postgres",
        "--write-recovery-conf",
        "--checkpoint=fast",
        "--no-sync");
    standby.startProcess();
    return standby;
  }

  /** Returns the JDBC URL of the superuser. */
  public String getUrl() {
    return "jdbc:postgresql://" + host + ":" + port + "/postgres?user=postgres";
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getUrl());
  }

  /** Turns a standby into a primary. */
  public void promote() throws IOException {
    runProgram("pg_ctl", "promote");
  }

  /** Stops the server without a checkpoint, and waits for its crash recovery. */
  public void crashAndRestart() throws IOException {
    stopProcess();
    startProcess();
  }

  /** Restarts the server with a certificate. It still accepts plain connections. */
  public void enableTls(TlsConfig files) throws IOException {
    Path dataDirectory = directory.resolve("data");
    for (Path file :
        List.of(
            Files.copy(files.certificateFile(), dataDirectory.resolve("server.crt")),
            Files.copy(files.privateKeyFile(), dataDirectory.resolve("server.key")))) {
      Files.setOwner(file, Files.getOwner(directory));
    }
    Files.writeString(
        dataDirectory.resolve("postgresql.conf"), "ssl = on\n", StandardOpenOption.APPEND);
    crashAndRestart();
  }

  void startProcess() throws IOException {
    runProgram(
        "pg_ctl",
        "start",
        "--log=server.log",
        "--options=-h " + host + " -p " + port + " -k '' -c max_prepared_transactions=2");
  }

  /** Stops the server without a checkpoint. */
  void stopProcess() throws IOException {
    runProgram("pg_ctl", "stop", "--mode=immediate");
  }

  /** Returns the output of {@code sql} in a new session that overrides no setting. */
  @CanIgnoreReturnValue
  String runPsql(String sql) throws IOException {
    return runCommand(
            "psql", List.of("-XAt", "-h", host, "-p", "" + port, "-U", "postgres", "-c", sql))
        .strip();
  }

  private void runProgram(String program, String... arguments) throws IOException {
    String dataOption = "--pgdata=" + directory.resolve("data");
    runCommand(program, Stream.concat(Stream.of(dataOption), Stream.of(arguments)).toList());
  }

  @CanIgnoreReturnValue
  private String runCommand(String program, List<String> arguments) throws IOException {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.add(findProgram(program).orElse(program));
    command.addAll(arguments);
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command + " failed: " + output);
    }
    return output;
  }

  /** Debian keeps the server's programs off the PATH. {@code POSTGRES_BIN} selects a version. */
  private static Optional<String> findProgram(String program) {
    String selectedDirectory = System.getenv("POSTGRES_BIN");
    if (selectedDirectory != null) {
      return Optional.of(selectedDirectory + "/" + program);
    }
    return Stream.concat(
            Stream.ofNullable(new File("/usr/lib/postgresql").listFiles())
                .flatMap(Arrays::stream)
                .sorted(Comparator.reverseOrder())
                .map(version -> version + "/bin"),
            Arrays.stream(System.getenv("PATH").split(":", -1)))
        .map(parent -> new File(parent, program))
        .filter(File::canExecute)
        .map(File::getPath)
        .findFirst();
  }

  @Override
  public void close() throws IOException {
    stopProcess();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
