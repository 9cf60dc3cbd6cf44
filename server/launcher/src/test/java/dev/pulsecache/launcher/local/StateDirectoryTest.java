package dev.pulsecache.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.http.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** State directories that are copied, moved or shared, with real processes. */
final class StateDirectoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> REPLICA_IDS = List.of("a", "b", "c");
  private static final LaunchOptions OPTIONS =
      LaunchOptions.DEFAULT.withJvmOptions(List.of("-Xmx128m", "-XX:TieredStopAtLevel=1"));
  private static final ClusterFile SERVICES =
      ClusterFile.parse(
          """
          application: {class: "%s"}
          services: {gateway: {entry: true}, worker: {}}
          store: {shards: 0}
          """
              .formatted(LocalClusterTest.PidApplication.class.getName()));

  private final List<Process> foregroundProcesses = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void killForegroundProcesses() throws InterruptedException {
    while (!foregroundProcesses.isEmpty()) {
      foregroundProcesses.removeLast().destroyForcibly().waitFor();
    }
  }

  @Test
  void keepsTheOperatorsSnapshots() throws Exception {
    Path backup =
        Files.createDirectories(directory.resolve("snapshots"))
            .resolve(UUID.randomUUID() + ".yaml");
    Files.writeString(backup, "name: mine");

    LocalCluster.startOwned(directory, SERVICES, OPTIONS).close();

    assertThat(backup).hasContent("name: mine");
  }

  @Test
  void copyNeitherControlsNorServesTheOriginal() throws Exception {
    Path copyPath = directory.resolve("copy");
    try (var original = LocalCluster.startOwned(directory.resolve("original"), SERVICES, OPTIONS)) {
      copyDirectory(original.getStateDirectory(), copyPath);
      try (LocalCluster copy = LocalCluster.open(copyPath);
          var client = new AdminClient(copy.getConfig(), TIMEOUT)) {
        assertThat(copy.getPid("gateway-0")).isEmpty();
        assertThat(
                client.getText(copy.getConfig().getProcess("gateway-0").adminAddress(), "/healthz"))
            .failsWithin(TIMEOUT)
            .withThrowableThat()
            .withMessageContaining("another state directory");

        original.killProcess("worker-0");
        startInForeground(copyPath.resolve("cluster.yaml"), List.of("worker-0"));

        assertThat(
                client.getText(
                    copy.getConfig().getHttpAddresses().getFirst(), "/gateway/get_pid?key=1"))
            .failsWithin(TIMEOUT);
      }
    }
  }

  @Test
  void refusesToStartInADirectoryThatMovedWhileRunning() throws Exception {
    try (var owner = LocalCluster.startOwned(directory.resolve("original"), SERVICES, OPTIONS)) {
      Path movedPath = Files.move(owner.getStateDirectory(), directory.resolve("moved"));
      try (LocalCluster moved = LocalCluster.open(movedPath)) {
        assertThat(moved.getPid("gateway-0")).isPresent();
        assertThatThrownBy(moved::startAll).hasMessageContaining("pulse down");
      } finally {
        Files.move(movedPath, owner.getStateDirectory());
      }
    }
  }

  @Test
  void refusesCopiesFromBeforeTheLastWriteUntilTheLossIsAccepted() throws Exception {
    StateDirectory state = StateDirectory.create(directory.resolve(".pulse"));
    Path data = state.root().resolve("data");
    ClusterFile file =
        ClusterFile.parse(
            "{application: {class: %s}, services: {gateway: {entry: true}}, store: {shards: 1}}"
                .formatted(RowApplication.class.getName()));
    try (var cluster = LocalCluster.startOwned(state.root(), file, OPTIONS)) {
      setPrice(cluster, 1);
      copyDirectory(data, directory.resolve("old"));
      setPrice(cluster, 2);
    }
    Files.move(data, directory.resolve("current"));
    Files.move(directory.resolve("old"), data);

    assertThatThrownBy(() -> LocalCluster.startOwned(state.root(), file, OPTIONS).close())
        .hasMessageContaining("is a copy from before the last write");

    Files.writeString(
        state.getDataLocationsFile(), "{state_directory: '" + state.root() + "', replicas: {}}");
    LocalCluster.startOwned(state.root(), file, OPTIONS).close();
  }

  @Test
  void refusesDataWithoutItsSyncRecordsUntilTheLossIsAccepted() throws Exception {
    Path file = writeProject(directory);
    runProject(file);
    Files.move(directory.resolve(".pulse/cluster.yaml.replicas"), directory.resolve("relocated"));

    assertThatThrownBy(() -> runProject(file))
        .hasMessageContainingAll("lacks its sync record", "pulse store accept-loss --shard 0");

    try (var cluster = LocalCluster.open(directory.resolve(".pulse"))) {
      assertThat(cluster.trustStoppedShard(cluster.getConfig().store().shards().getFirst()))
          .isTrue();
    }
    runProject(file);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWithOneDirectoryOnceTheLossIsAccepted(boolean leavesMountPoints) throws Exception {
    Path file = writeProject(directory);
    runProject(file);

    try (var cluster = LocalCluster.open(directory.resolve(".pulse"))) {
      var shard = cluster.getConfig().store().shards().getFirst();
      for (var replica : shard.replicas().subList(1, 3)) {
        Directories.deleteRecursively(replica.dataDirectory());
        if (leavesMountPoints) {
          Files.createDirectory(replica.dataDirectory());
        }
      }
      assertThat(cluster.trustStoppedShard(shard)).isTrue();
    }

    runProject(file);
  }

  @Test
  void addsARemovedShardWithItsListedDirectories() throws Exception {
    ClusterFile counts = ClusterFile.parse("store: {shards: 2}");
    ClusterFile listed = LocalCluster.resolveCounts(directory.resolve("volume"), counts);
    try (var cluster = LocalCluster.startOwned(directory.resolve(".pulse"), listed, OPTIONS)) {
      cluster.resizeStore(1);

      cluster.resizeStore(2);

      assertThat(DataLocations.listReplicas(cluster.getConfig()))
          .hasSize(6)
          .allSatisfy(
              replica ->
                  assertThat(replica.dataDirectory()).startsWith(directory.resolve("volume")));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCopiesFromBeforeTheLastRunUnderASupervisor(boolean hasStateDirectory)
      throws Exception {
    Path file = writeProject(directory);
    if (hasStateDirectory) {
      runProject(file);
      copyDirectory(directory.resolve(".pulse/cluster.yaml.replicas"), Path.of(file + ".replicas"));
    }
    Path volume = directory.resolve("volume");
    for (String copyName : List.of("old", "current")) {
      startInForeground(file, REPLICA_IDS);
      killForegroundProcesses();
      copyDirectory(volume, directory.resolve(copyName));
    }
    Files.move(volume, directory.resolve("unmounted"));
    Files.move(directory.resolve("old"), volume);

    assertThatThrownBy(() -> runProject(file)).hasMessageContaining("before the last write");

    Files.move(volume, directory.resolve("old"));
    Files.move(directory.resolve("current"), volume);
    runProject(file);
  }

  private static void setPrice(LocalCluster cluster, int value) {
    ClusterConfig config = cluster.getConfig();
    Map<String, Integer> body = Map.of("first", 0, "end", 1, "value", value);
    try (var client = new AdminClient(config, TIMEOUT)) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(
                          client.postJson(
                              config.getHttpAddresses().getFirst(),
                              "/gateway/put_prices",
                              body,
                              Object.class))
                      .succeedsWithin(TIMEOUT));
    }
  }

  @Test
  void movedProjectKeepsItsOwnData() throws Exception {
    Path shop = directory.resolve("shop");
    Path archive = directory.resolve("archive");
    runProject(writeProject(shop));
    Files.move(shop, archive);
    runProject(writeProject(shop));

    StateDirectory state = StateDirectory.create(archive.resolve(".pulse"));
    DataLocations.load(state);

    assertThat(DataLocations.listReplicas(ClusterFile.read(state.getClusterFile()).getConfig()))
        .hasSize(3)
        .allMatch(replica -> replica.dataDirectory().startsWith(state.root().getParent()));
    Directories.deleteRecursively(archive.resolve("volume"));
    Files.move(shop.resolve("volume"), archive.resolve("volume"));
    assertThatThrownBy(() -> runProject(archive.resolve("cluster.yaml")))
        .hasMessageContaining("not the directory that this cluster last used");
  }

  @Test
  void refusesOtherReplicaIds() throws Exception {
    Path file = writeProject(directory);
    runProject(file);

    Files.writeString(file, "store: {shards: 1}");

    assertThatThrownBy(() -> runProject(file)).hasMessageContaining("belongs to [a, b, c]");
  }

  /**
   * Replicas of the state directory's file without a launcher are what an interrupted one leaves.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesMissingDataThatNoLauncherHasSeen(boolean usesStateDirectory) throws Exception {
    Path file = writeProject(directory);
    startInForeground(
        usesStateDirectory ? prepareStateDirectory(".pulse", file) : file, REPLICA_IDS);
    killForegroundProcesses();

    Files.move(directory.resolve("volume"), directory.resolve("unmounted"));

    assertThatThrownBy(() -> runProject(file)).hasMessageContaining("without its latest data");
  }

  @Test
  void supersededDirectoryCountsAsLost() throws Exception {
    Path stateFile = directory.resolve(".pulse/cluster.yaml");
    try (var cluster =
        LocalCluster.startOwned(
            stateFile.getParent(), ClusterFile.read(writeProject(directory)), OPTIONS)) {
      String originalText = Files.readString(stateFile);
      Path superseded = DataLocations.listReplicas(cluster.getConfig()).getFirst().dataDirectory();
      cluster.killProcess("a");
      Files.writeString(stateFile, originalText.replace(superseded.toString(), "data/replacement"));
      cluster.startProcess("a");
      cluster.killProcess("a");
      cluster.killProcess("b");
      Files.writeString(stateFile, originalText);

      cluster.startProcess("a");

      assertThat(cluster.getNotices().getLast()).contains("may be older than", "data/replacement");
      assertThat(superseded.resolve("incomplete")).exists();
    }
  }

  @Test
  void leavesAReplicaRunningWhoseRemotePeersAreStopped() throws Exception {
    Path file = writeProject(directory);
    Files.writeString(
        file, Files.readString(file).replaceFirst("link: '[\\d.]+", "link: 'localhost"));
    StateDirectory state = StateDirectory.create(prepareStateDirectory(".pulse", file).getParent());
    state.writeLaunchOptions(OPTIONS.withHosts(List.of("localhost")));

    try (LocalCluster cluster = LocalCluster.open(state.root())) {
      try {
        assertThat(cluster.startProcess("a")).containsExactly("b", "c");
        assertThat(cluster.getPid("a")).isPresent();
      } finally {
        cluster.killProcess("a");
      }
    }
  }

  private Path prepareStateDirectory(String name, Path file) throws IOException {
    StateDirectory state = StateDirectory.create(directory.resolve(name));
    DataLocations.load(state).write();
    ClusterFile.read(file).write(state.getClusterFile());
    state.writeLaunchOptions(OPTIONS);
    return state.getClusterFile();
  }

  private void startInForeground(Path file, List<String> ids) throws IOException {
    ClusterConfig config = ClusterFile.read(file).getConfig();
    for (String id : ids) {
      foregroundProcesses.add(
          new ProcessBuilder(JvmCommand.build(file, config, config.getProcess(id), OPTIONS))
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(id + ".log").toFile())
              .start());
    }
    try (var client = new AdminClient(config, TIMEOUT)) {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  ids.stream()
                      .allMatch(id -> client.isReady(config.getProcess(id).adminAddress()).join()));
    }
  }

  private static Path writeProject(Path project) throws IOException {
    List<String> replicas = new ArrayList<>();
    for (String id : REPLICA_IDS) {
      replicas.add(
          "{id: %1$s, link: '%2$s', raft: '%3$s', admin: '%4$s', data_directory: volume/%1$s}"
              .formatted(
                  id,
                  PortAllocator.allocateAddress(),
                  PortAllocator.allocateAddress(),
                  PortAllocator.allocateAddress()));
    }
    return Files.writeString(
        Files.createDirectories(project).resolve("cluster.yaml"),
        "store: {allow_creation: true, shards: [{replicas: %s}]}".formatted(replicas));
  }

  private static void runProject(Path file) throws Exception {
    LocalCluster.startOwned(file.resolveSibling(".pulse"), ClusterFile.read(file), OPTIONS).close();
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
