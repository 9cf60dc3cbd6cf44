package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.READER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills all replicas of a {@linkplain ReleasedStoreTest released store} at each upgrade step. */
final class InterruptedUpgradeTest {
  private static final Map<String, ?> SHORT_LEASE = Map.of("lease", Map.of("duration", "2s"));

  @TempDir private Path directory;

  /** Runs a cluster until it is killed or its parent has exited. */
  public static void main(String[] arguments) throws IOException {
    try (var _ = TestApplication.startCluster(Path.of(arguments[0]), 2, SHORT_LEASE)) {
      var _ = System.in.read();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1cdd00b", "e747cd8", "b98583b"})
  void findsEveryRow(String commit) throws IOException, InterruptedException {
    ReleasedStoreTest.extractStore(commit, directory);

    runUntilFileContains("store-0-0/identity", "format=4");
    runUntilFileContains("store-1-1/identity", "format=4");
    runUntilFileContains("store-0-0/log-0000000001", "$identity");
    runUntilFileContains("store-1-0/log-0000000001", "$identity");

    try (StoreCluster cluster = TestApplication.startCluster(directory, 2, SHORT_LEASE)) {
      cluster.evaluate(READER, context -> ReleasedStoreTest.assertReleasedRows(context.getStore()));
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths.map(path -> path.getFileName().toString()))
          .noneMatch(name -> name.startsWith("corrupt-") || name.startsWith("superseded-"));
    }
  }

  private void runUntilFileContains(String fileName, String text)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx512m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();
    try {
      StoreCluster.waitUntil(
          () ->
              !process.isAlive()
                  || Files.readString(directory.resolve(fileName), ISO_8859_1).contains(text));
      assertThat(process.isAlive()).as(Files.readString(directory.resolve("output.log"))).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
