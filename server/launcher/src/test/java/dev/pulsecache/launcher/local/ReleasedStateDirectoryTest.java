package dev.pulsecache.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.http.AdminClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Upgrades the state directories that {@code pulse up} of earlier commits wrote for {@link
 * RowApplication}, in disk formats 1 to 3. Each has two shards. Snapshots hold prices 0 to 99; the
 * logs then delete 0 to 9 and set 90 to 119 to 1000 more than their index. The processes of e747cd8
 * were killed, and b98583b was resharded from one shard.
 */
final class ReleasedStateDirectoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String EXPECTED_PRICES =
      IntStream.range(10, 120)
          .mapToObj(index -> Integer.toString(index < 90 ? index : index + 1000))
          .collect(Collectors.joining(" ", "\"", "\""));

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "1cdd00b,false", "1cdd00b,true",
    "e747cd8,false", "e747cd8,true",
    "b98583b,false", "b98583b,true"
  })
  void findsEveryRow(String commit, boolean isInterrupted) throws Exception {
    StateDirectory state = extractStateDirectory(commit);
    ClusterConfig config = ClusterFile.read(state.getClusterFile()).getConfig();
    List<ReplicaConfig> replicas = DataLocations.listReplicas(config);
    if (isInterrupted) {
      runUntilIdentityContains(state, config, replicas.subList(2, 4), "format=4");
      runUntilIdentityContains(state, config, replicas, "start=");
    }
    ClusterFile file =
        ClusterFile.parse(
            """
            name: shop
            application: {class: %s}
            jvm_options: [-Xmx192m, "-XX:TieredStopAtLevel=1"]
            services: {gateway: {entry: true}}
            store: {shards: 2}
            """
                .formatted(RowApplication.class.getName()));

    try (var cluster = LocalCluster.startOwned(state.root(), file, LaunchOptions.DEFAULT);
        var client = new AdminClient(cluster.getConfig(), TIMEOUT)) {
      // A scan asks every shard, and a get only the one that its key maps to.
      for (String endpoint : List.of("scan_prices", "get_prices")) {
        String target = "/gateway/" + endpoint + "?first=0&end=130&value=0";
        String prices =
            await()
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                    () ->
                        client
                            .getText(cluster.getConfig().getHttpAddresses().getFirst(), target)
                            .join(),
                    _ -> true);
        assertThat(prices).as(endpoint).isEqualTo(EXPECTED_PRICES);
      }
    }
    for (ReplicaConfig replica : replicas) {
      assertThat(replica.dataDirectory().resolve("identity")).content().startsWith("format=4\n");
      assertThat(replica.dataDirectory()).isDirectoryNotContaining("glob:**/corrupt-*");
    }
  }

  /** Kills {@code replicas} as soon as one of them has written {@code text}. */
  private void runUntilIdentityContains(
      StateDirectory state, ClusterConfig config, List<ReplicaConfig> replicas, String text)
      throws Exception {
    List<Process> processes = new ArrayList<>();
    try {
      for (ReplicaConfig replica : replicas) {
        processes.add(
            new ProcessBuilder(
                    JvmCommand.build(
                        state.getClusterFile(), config, replica, LaunchOptions.DEFAULT))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(replica.id() + ".log").toFile())
                .start());
      }
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> hasIdentityWith(replicas, text));
    } finally {
      processes.forEach(Process::destroyForcibly);
      for (Process process : processes) {
        process.waitFor();
      }
    }
  }

  private static boolean hasIdentityWith(List<ReplicaConfig> replicas, String text)
      throws IOException {
    for (ReplicaConfig replica : replicas) {
      if (Files.readString(replica.dataDirectory().resolve("identity")).contains(text)) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the project's path and its ports, which may be in use here. */
  private StateDirectory extractStateDirectory(String commit) throws IOException {
    StateDirectory state = StateDirectory.create(directory.resolve(".pulse"));
    Files.createDirectory(directory.resolve("classes"));
    try (var archive =
        new ZipInputStream(getClass().getResourceAsStream("/state-directory-" + commit + ".zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Path file = state.root().resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    for (Path file : List.of(state.getClusterFile(), state.getDataLocationsFile())) {
      if (Files.exists(file)) {
        String text =
            Files.readString(file).replace("/tmp/shop", state.root().getParent().toString());
        Files.writeString(
            file,
            Pattern.compile("127\\.0\\.0\\.1:\\d+")
                .matcher(text)
                .replaceAll(_ -> allocateAddress()));
      }
    }
    return state;
  }

  private static String allocateAddress() {
    try {
      return PortAllocator.allocateAddress().toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
