package dev.pulsecache.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.replication.Member;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.LogWriter;
import dev.pulsecache.replication.disk.StartIds;
import dev.pulsecache.replication.disk.StoredState;
import dev.pulsecache.replication.disk.SyncRecord;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher's decisions about data directories. This JVM stands in for each replica. */
final class DataLocationsTest {
  private static final ClusterFile COUNTS = ClusterFile.parse("store: {shards: 1}");

  private final AtomicLong startCount = new AtomicLong();
  private Path directory;
  private StateDirectory state;
  private ClusterFile original;

  @BeforeEach
  void createCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory.toRealPath();
    state = StateDirectory.create(directory.resolve("project/.pulse"));
    original = prepareStateDirectory();
    assertThat(checkStart(original)).singleElement().asString().startsWith("Creating empty");
    runReplicas(original);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsMovedProject(boolean hasRecord) throws IOException {
    if (!hasRecord) {
      Files.delete(state.getDataLocationsFile());
    }
    Path project = Files.move(directory.resolve("project"), directory.resolve("renamed"));
    state = StateDirectory.create(project.resolve(".pulse"));
    if (hasRecord) {
      assertThatThrownBy(this::checkForegroundStart).hasMessageContaining("was moved");
    }

    DataLocations.load(state);

    ClusterFile file = ClusterFile.read(state.getClusterFile());
    assertThat(listDirectories(file)).hasSize(3).allMatch(path -> path.startsWith(project));
    assertThat(checkStart(file)).isEmpty();
  }

  @Test
  void refusesACopyThatSharesADirectoryWithItsOriginal() throws IOException {
    Path disk = listDirectories(original).getFirst();
    ClusterFile replaced =
        original.mapPaths(path -> path.equals(disk) ? moveToNewDisk(path) : path);
    replaced.write(state.getClusterFile());
    runReplicas(replaced);
    Path copy = directory.resolve("project/rehearsal");
    StateDirectoryTest.copyDirectory(state.root(), copy);

    assertThatThrownBy(() -> DataLocations.load(StateDirectory.create(copy)))
        .hasMessageContainingAll("is a copy of", moveToNewDisk(disk).toString());
  }

  @Test
  void keepsReplacementDisksAndRefusesTheOldOnes() throws IOException {
    ClusterFile replaced = original;
    for (Path disk : listDirectories(original)) {
      replaced = replaced.mapPaths(path -> path.equals(disk) ? moveToNewDisk(path) : path);
      replaced.write(state.getClusterFile());
      assertThat(checkStart(replaced)).singleElement().asString().contains("copy its peers' data");
      runReplicas(replaced);
    }

    ClusterFile resolved = new ClusterResolver(state).resolveCounts(COUNTS);

    assertThat(listDirectories(resolved)).isEqualTo(listDirectories(replaced));
    assertThat(checkStart(resolved)).isEmpty();
    assertRefusal(original, "may be older than " + directory.resolve("disk/store-0-0"));
    Files.move(directory.resolve("disk"), directory.resolve("unmounted"));
    assertRefusal(original, "may be older");
    assertRefusal(resolved, "does not exist");
  }

  @Test
  void acceptsMovedDataButNotItsAbsence() throws IOException {
    ClusterFile moved = original.mapPaths(this::moveToNewDisk);
    assertRefusal(moved, "its data was in " + state.getDataDirectory("store-0-0"));

    Files.move(state.root().resolve("data"), directory.resolve("disk"));

    assertRefusal(original, "does not exist");
    assertThatThrownBy(this::checkForegroundStart).hasMessageContaining("does not exist");
    assertThat(checkStart(moved)).isEmpty();
  }

  @Test
  void acceptsDataThatWasMovedBack() throws IOException {
    Path data = state.root().resolve("data");
    Files.move(data, directory.resolve("disk"));
    runOnNewDisk();

    Files.move(directory.resolve("disk"), data);

    assertThat(checkStart(original)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesCopiesFromBeforeTheLastStart(boolean hasRunElsewhere) throws IOException {
    Path data = state.root().resolve("data");
    Path disk = directory.resolve("disk");
    StateDirectoryTest.copyDirectory(data, disk);
    if (hasRunElsewhere) {
      runOnNewDisk();
      Directories.deleteRecursively(disk);
    } else {
      runReplicas(original);
      Directories.deleteRecursively(data);
      Files.move(disk, data);
    }

    assertRefusal(original, "without its latest data");
  }

  @Test
  void leavesAForcedRecoveryOfTwoEmptiedDirectoriesToTheReplicas() throws IOException {
    List<Path> emptied = listDirectories(original).subList(0, 2);
    for (Path path : emptied) {
      Directories.deleteRecursively(path);
      initializeDirectory(path, /* isComplete= */ false);
      Files.delete(path.resolve("incomplete"));
    }

    assertThat(checkStart(original)).hasSize(2);
    createHistory(original).prepareDirectory(createSettings(emptied.getFirst(), "replica"));
    assertThat(emptied.getFirst().resolve("incomplete")).doesNotExist();
  }

  private void runOnNewDisk() throws IOException {
    ClusterFile moved = original.mapPaths(this::moveToNewDisk);
    moved.write(state.getClusterFile());
    for (ReplicaConfig replica : DataLocations.listReplicas(moved.getConfig())) {
      initializeDirectory(replica.dataDirectory(), /* isComplete= */ true);
      DataLocations.load(state).recordDirectory(replica, /* isCreated= */ true);
    }
  }

  @Test
  void leavesTheDirectoryOfAnotherReplicaUnchanged() throws IOException {
    Path other = directory.resolve("other");
    initializeDirectory(other, /* isComplete= */ true);
    ClusterFile mistyped = original.mapPaths(path -> path.endsWith("store-0-0") ? other : path);
    ReplicaHistory history = createHistory(mistyped);

    assertThatIOException()
        .isThrownBy(() -> history.prepareDirectory(createSettings(other, "store-0-0")))
        .withMessageContaining("this replica requires");

    assertThat(other.resolve("incomplete")).doesNotExist();
  }

  @Test
  void recordsReadinessAfterAFailedAttempt() throws IOException {
    ClusterFile replaced =
        original.mapPaths(path -> path.endsWith("store-0-0") ? moveToNewDisk(path) : path);
    ReplicaHistory history = createHistory(replaced);
    Path replacement = listDirectories(replaced).getFirst();
    initializeDirectory(replacement, /* isComplete= */ true);
    Path obstacle = Files.createDirectory(state.root().resolve("data.yaml.tmp"));
    history.recordReady();
    Files.delete(obstacle);

    history.recordReady();

    assertThat(DataLocations.load(state).findEntry("store-0-0").paths()).endsWith(replacement);
  }

  @Test
  void createsAShardAfterStartsThatFailedBeforeItsCreation() throws IOException {
    state = StateDirectory.create(directory.resolve("new/.pulse"));
    ClusterFile first = prepareStateDirectory();
    for (ReplicaConfig replica : DataLocations.listReplicas(first.getConfig())) {
      initializeDirectory(replica.dataDirectory(), /* isComplete= */ false);
      new ReplicaHistory(state.getClusterFile(), first.getConfig(), replica, true).recordStart();
    }
    markProcessesExited(first);

    assertThat(createHistory(first).mayCreateShard()).isTrue();
    assertThat(checkStart(first.mapPaths(this::moveToNewDisk)))
        .singleElement()
        .asString()
        .startsWith("Creating empty");
  }

  @Test
  void ignoresTheDirectoriesOfReplicasThatHaveMovedToOtherHosts() throws IOException {
    List<ProcessConfig> replicas = new ArrayList<>(original.getConfig().getProcesses());
    for (int index = 1; index < replicas.size(); index++) {
      String host = "127.0.1." + index;
      replicas.set(
          index,
          new ReplicaConfig(
              replicas.get(index).id(),
              0,
              new Address(host, 1),
              new Address(host, 2),
              new Address(host, 3),
              directory.resolve(host)));
    }
    state.writeLaunchOptions(
        LaunchOptions.DEFAULT.withHosts(List.of(replicas.getFirst().linkAddress().host())));

    assertThat(checkStart(original.withProcesses(replicas))).isEmpty();
  }

  private ClusterFile prepareStateDirectory() throws IOException {
    ClusterFile file = new ClusterResolver(state).resolveCounts(COUNTS);
    DataLocations.load(state).write();
    state.writeLaunchOptions(LaunchOptions.DEFAULT);
    file.write(state.getClusterFile());
    return file;
  }

  private ReplicaHistory createHistory(ClusterFile file) throws IOException {
    ClusterConfig config = file.getConfig();
    return new ReplicaHistory(
        state.getClusterFile(), config, DataLocations.listReplicas(config).getFirst(), true);
  }

  private static ReplicaSettings createSettings(Path dataDirectory, String id) {
    return new ReplicaSettings(
        "shard",
        id,
        List.of(new Member(id, new InetSocketAddress(0))),
        dataDirectory,
        Duration.ofSeconds(4));
  }

  private void checkForegroundStart() throws IOException {
    ClusterConfig config = original.getConfig();
    var _ =
        new ReplicaHistory(
            state.getClusterFile(), config, DataLocations.listReplicas(config).getFirst(), false);
  }

  private Path moveToNewDisk(Path path) {
    return directory.resolve("disk").resolve(path.getFileName());
  }

  private void assertRefusal(ClusterFile file, String expectedMessage) {
    assertThatThrownBy(() -> checkStart(file))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  private List<String> checkStart(ClusterFile file) throws IOException {
    ClusterConfig previous = ClusterFile.read(state.getClusterFile()).getConfig();
    LaunchOptions options = state.readLaunchOptions();
    return new DataCheck(state, DataLocations.load(state), options, previous)
        .checkStart(
            file.getConfig(),
            file.getConfig().getProcesses().stream().filter(options::isLocal).toList());
  }

  private void runReplicas(ClusterFile file) throws IOException {
    List<ReplicaConfig> replicas = DataLocations.listReplicas(file.getConfig());
    for (ReplicaConfig replica : replicas) {
      var history = new ReplicaHistory(state.getClusterFile(), file.getConfig(), replica, true);
      initializeDirectory(replica.dataDirectory(), /* isComplete= */ true);
      history.recordStart();
      history.recordReady();
    }
    markProcessesExited(file);
  }

  private void markProcessesExited(ClusterFile file) throws IOException {
    OsProcess running = OsProcess.find(ProcessHandle.current().pid()).orElseThrow();
    for (ReplicaConfig replica : DataLocations.listReplicas(file.getConfig())) {
      state.recordProcess(replica.id(), new OsProcess(running.pid(), "exited"), "");
    }
  }

  private void initializeDirectory(Path path, boolean isComplete) throws IOException {
    try (var data = new DataDirectory(path, "shard", "replica", List.of("replica"))) {
      new LogWriter(data, StoredState.loadFrom(data), SyncRecord.NONE).close();
      if (isComplete) {
        data.writeStartIds(
            new StartIds(List.of(new UUID(startCount.incrementAndGet(), 0)), Map.of()));
        data.markComplete();
      }
    }
  }

  private static List<Path> listDirectories(ClusterFile file) {
    return DataLocations.listReplicas(file.getConfig()).stream()
        .map(ReplicaConfig::dataDirectory)
        .toList();
  }
}
