package dev.pulsecache.launcher.local;

import dev.pulsecache.config.yaml.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The files of one local cluster.
 *
 * <pre>
 * cluster.yaml   the resolved cluster file, which the processes watch
 * launch.yaml    the launch options
 * data/ID/       the log and snapshots of a store replica
 * logs/ID.log    standard output and error, appended across restarts
 * pids/ID        the pid and identity of the latest process
 * </pre>
 */
record StateDirectory(Path root) {
  static StateDirectory create(Path root) throws IOException {
    Files.createDirectories(root.resolve("logs"));
    Files.createDirectories(root.resolve("pids"));
    return new StateDirectory(root.toRealPath());
  }

  Path getClusterFile() {
    return root.resolve("cluster.yaml");
  }

  Path getDataDirectory(String id) {
    return root.resolve("data", id);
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
    Files.writeString(getLaunchFile(), YamlFiles.format(options.encode()));
  }

  void recordProcess(String id, OsProcess process) throws IOException {
    Files.writeString(root.resolve("pids", id), process.pid() + "\n" + process.identity() + "\n");
  }

  /** Returns the running process with this id. A missing or damaged record means none. */
  Optional<OsProcess> findProcess(String id) {
    try {
      String[] lines = Files.readString(root.resolve("pids", id)).split("\n", -1);
      return OsProcess.find(Long.parseLong(lines[0]))
          .filter(process -> lines.length > 1 && process.identity().equals(lines[1]));
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Returns the ids of the running processes, whether or not the cluster file still lists them. */
  List<String> listRunningIds() throws IOException {
    try (Stream<Path> files = Files.list(root.resolve("pids"))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(id -> findProcess(id).isPresent())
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
