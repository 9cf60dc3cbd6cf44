package dev.pulsecache.postgres.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.PortAllocator;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * A PostgreSQL server in a temporary directory, which trusts every client on its loopback address.
 * PostgreSQL refuses to run as root, so under root it runs as the {@code postgres} user.
 *
 * @param commandPrefix precedes each program, such as {@code taskset} and its arguments
 */
public record LocalPostgres(Path directory, InetSocketAddress address, List<String> commandPrefix) {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  /** Creates an empty directory and chooses an address. */
  public static LocalPostgres allocateServer(List<String> commandPrefix) throws IOException {
    Path directory = Files.createTempDirectory("pulse-postgres");
    if (IS_ROOT) {
      var users = directory.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(directory, users.lookupPrincipalByName("postgres"));
    }
    var host = InetAddress.ofLiteral("127.0.9." + ThreadLocalRandom.current().nextInt(1, 255));
    int port = PortAllocator.allocateAddress().port();
    return new LocalPostgres(directory, new InetSocketAddress(host, port), commandPrefix);
  }

  public static boolean isInstalled() {
    return findProgram("initdb").isPresent();
  }

  /** Creates the data directory, with the superuser {@code postgres}. */
  public void initializeData() throws IOException {
    runOnData(
        "initdb",
        "--auth=trust",
        "--username=postgres",
        "--encoding=UTF8",
        "--no-locale",
        "--no-sync");
  }

  /** Replaces the data directory of this stopped server by that of a standby of {@code primary}. */
  public void copyData(LocalPostgres primary) throws IOException {
    deleteRecursively(getDataDirectory());
    runOnData(
        "pg_basebackup",
        "--host=" + primary.address.getHostString(),
        "--port=" + primary.address.getPort(),
        "--username=postgres",
        "--write-recovery-conf",
        "--checkpoint=fast",
        "--no-sync");
  }

  /** Appends lines to {@code postgresql.conf}, which apply from the next start. */
  public void appendSettings(String... lines) throws IOException {
    Files.write(
        getDataDirectory().resolve("postgresql.conf"), List.of(lines), StandardOpenOption.APPEND);
  }

  /** Returns when the server accepts connections. */
  public void startProcess() throws IOException {
    runOnData(
        "pg_ctl",
        "start",
        "--log=server.log",
        "--options=-h %s -p %d -k ''".formatted(address.getHostString(), address.getPort()));
  }

  /** Stops the server without a checkpoint, so that its next start is a crash recovery. */
  public void stopProcess() throws IOException {
    runOnData("pg_ctl", "stop", "--mode=immediate");
  }

  /**
   * Starts a shell that stops the server when this JVM has exited, even by SIGKILL. Only that exit
   * closes the shell's standard input.
   */
  public void stopAfterJvmExit() throws IOException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "read line; exec \"$@\"", "sh"));
    command.addAll(
        createCommand(
            "pg_ctl", List.of("--pgdata=" + getDataDirectory(), "stop", "--mode=immediate")));
    new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Turns a standby into a primary. */
  public void promoteStandby() throws IOException {
    runOnData("pg_ctl", "promote");
  }

  /** Returns the postmaster, if it runs. */
  public Optional<ProcessHandle> findProcess() throws IOException {
    try {
      return Files.readAllLines(getDataDirectory().resolve("postmaster.pid")).stream()
          .findFirst()
          .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns {@code host:port}. */
  public String formatAddress() {
    return address.getHostString() + ":" + address.getPort();
  }

  /** Returns the JDBC URL of the superuser. */
  public String getUrl() {
    return "jdbc:postgresql://" + formatAddress() + "/postgres?user=postgres";
  }

  /** Returns the output of {@code sql} in a new session that overrides no setting. */
  @CanIgnoreReturnValue
  public String runPsql(String sql) throws IOException {
    String port = Integer.toString(address.getPort());
    return runProgram(
            "psql",
            List.of("-XAt", "-h", address.getHostString(), "-p", port, "-U", "postgres", "-c", sql))
        .strip();
  }

  /** Stops the server if it runs, and deletes its directory. Idempotent. */
  public void deleteServer() throws IOException {
    if (findProcess().isPresent()) {
      stopProcess();
    }
    deleteRecursively(directory);
  }

  private void runOnData(String program, String... arguments) throws IOException {
    String dataOption = "--pgdata=" + getDataDirectory();
    runProgram(program, Stream.concat(Stream.of(dataOption), Stream.of(arguments)).toList());
  }

  private List<String> createCommand(String program, List<String> arguments) {
    List<String> command = new ArrayList<>(commandPrefix);
    command.addAll(IS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.add(findProgram(program).orElse(program));
    command.addAll(arguments);
    return command;
  }

  @CanIgnoreReturnValue
  private String runProgram(String program, List<String> arguments) throws IOException {
    List<String> command = createCommand(program, arguments);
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

  private static void deleteRecursively(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
