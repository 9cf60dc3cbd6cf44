package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.FileLocks;
import dev.pulsecache.config.PrivateFiles;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.StateDirectoryId;
import dev.pulsecache.config.yaml.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The files of one local cluster.
 *
 * <pre>
 * cluster.yaml   the resolved cluster file, which the processes watch
 * cluster.yaml.id  see {@link StateDirectoryId}
 * cluster.yaml.replicas/  the last sync of each replica
 * launch.yaml    the launch options
 * data.yaml      the data directories that each replica has used
 * data/ID/       the log and snapshots of a store replica
 * logs/ID.log    standard output and error, appended across restarts
 * pids/ID        the pid, identity and snapshot name of the latest process
 * snapshots/     the versions of the cluster file with which processes started
 * </pre>
 */
record StateDirectory(Path root) {
  static StateDirectory create(Path root) throws IOException {
    PrivateFiles.restrictDirectory(Files.createDirectories(root.resolve("logs")));
    Files.createDirectories(root.resolve("pids"));
    PrivateFiles.restrictDirectory(Files.createDirectories(root.resolve("snapshots")));
    return new StateDirectory(root.toRealPath());
  }

  Path getClusterFile() {
    return root.resolve("cluster.yaml");
  }

  Path getDataDirectory(String id) {
    return root.resolve("data", id);
  }

  Path getDataLocationsFile() {
    return root.resolve("data.yaml");
  }

  Path getLogFile(String id) {
    return root.resolve("logs", id + ".log");
  }

  /** Excludes every other launcher that uses this directory. Not reentrant. */
  <T> T runLocked(FileLocks.LockedAction<T> action) throws IOException {
    return FileLocks.runLocked(root.resolve("lock"), action);
  }

  boolean containsCluster() {
    return Files.exists(getLaunchFile());
  }

  LaunchOptions readLaunchOptions() {
    return YamlFiles.read(List.of(getLaunchFile()), LaunchOptions::decode);
  }

  void writeLaunchOptions(LaunchOptions options) throws IOException {
    YamlFiles.write(getLaunchFile(), options.encode());
  }

  /** The state directories of a cluster that is started host by host have no common id. */
  void prepareId(LaunchOptions options) throws IOException {
    Path file = StateDirectoryId.getFile(getClusterFile());
    if (!options.hosts().isEmpty()) {
      Files.deleteIfExists(file);
    } else if (Files.notExists(file)) {
      Path temporaryFile = Files.writeString(Path.of(file + ".tmp"), UUID.randomUUID().toString());
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Copies the cluster file, and returns the name of the copy. */
  String createSnapshot() throws IOException {
    byte[] content = Files.readAllBytes(getClusterFile());
    String name = computeSnapshotName(content);
    Path temporaryFile = Files.write(root.resolve("snapshot.tmp"), content);
    Files.move(temporaryFile, root.resolve("snapshots", name), StandardCopyOption.ATOMIC_MOVE);
    return name;
  }

  /** Returns the cluster file with which the latest process started. */
  Optional<Path> findLatestSnapshot() throws IOException {
    return listSnapshots().stream()
        .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
  }

  /** The directory may have existed before, with the operator's own files. */
  private List<Path> listSnapshots() throws IOException {
    List<Path> snapshots = new ArrayList<>();
    try (var files = Files.newDirectoryStream(root.resolve("snapshots"), "*-*-*-*-*.yaml")) {
      for (Path file : files) {
        if (Files.isRegularFile(file)
            && file.endsWith(computeSnapshotName(Files.readAllBytes(file)))) {
          snapshots.add(file);
        }
      }
    }
    return snapshots;
  }

  private static String computeSnapshotName(byte[] content) {
    return UUID.nameUUIDFromBytes(content) + ".yaml";
  }

  /** Call it only while no process is running. */
  void deleteSnapshots() throws IOException {
    for (Path file : listSnapshots()) {
      Files.delete(file);
    }
  }

  void recordProcess(String id, OsProcess process, String snapshotName) throws IOException {
    Files.write(
        root.resolve("pids", id),
        List.of(Long.toString(process.pid()), process.identity(), snapshotName, readFileKey()));
  }

  /** Returns the device and inode of this directory, which a move preserves and a copy does not. */
  private String readFileKey() throws IOException {
    return Files.readAttributes(root, BasicFileAttributes.class).fileKey().toString();
  }

  boolean wasStarted(String id) {
    return Files.exists(root.resolve("pids", id));
  }

  /** Returns the running process with this id. A missing, damaged or copied record means none. */
  Optional<OsProcess> findProcess(String id) {
    List<String> lines = readProcessRecord(id);
    return lines.size() < 2 || !lines.getFirst().matches("\\d{1,18}")
        ? Optional.empty()
        : OsProcess.find(Long.parseLong(lines.getFirst()))
            .filter(process -> process.identity().equals(lines.get(1)));
  }

  /** Returns the running processes as the cluster file described them when each started. */
  List<ProcessConfig> listRunningProcesses() throws IOException {
    Map<String, ClusterConfig> snapshots = new HashMap<>();
    List<ProcessConfig> processes = new ArrayList<>();
    for (String id : listRunningIds()) {
      List<String> lines = readProcessRecord(id);
      if (lines.size() > 2) {
        processes.add(
            snapshots
                .computeIfAbsent(
                    lines.get(2),
                    name -> ClusterFile.read(root.resolve("snapshots", name)).getConfig())
                .getProcess(id));
      }
    }
    return processes;
  }

  private List<String> readProcessRecord(String id) {
    try {
      List<String> lines = Files.readAllLines(root.resolve("pids", id));
      return lines.size() < 4 || lines.get(3).equals(readFileKey()) ? lines : List.of();
    } catch (IOException e) {
      return List.of();
    }
  }

  /** Returns the ids of the running processes, whether or not the cluster file still lists them. */
  List<String> listRunningIds() throws IOException {
    try (Stream<Path> files = Files.list(root.resolve("pids"))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(id -> findProcess(id).isPresent())
          .sorted()
          .toList();
    }
  }

  void delete() throws IOException {
    Directories.deleteRecursively(root);
  }

  private Path getLaunchFile() {
    return root.resolve("launch.yaml");
  }
}
