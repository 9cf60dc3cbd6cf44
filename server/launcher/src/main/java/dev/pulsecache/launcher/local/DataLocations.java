package dev.pulsecache.launcher.local;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.yaml.YamlFiles;
import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.replication.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The directories in which the replicas of a state directory have kept data, and where the state
 * directory itself was then. Use it under the state directory's lock.
 */
public final class DataLocations {
  private final StateDirectory state;
  private Path recordedRoot;

  /** By replica id. The last directory is the current one. */
  private final Map<String, List<Path>> directories = new TreeMap<>();

  private DataLocations(StateDirectory state) {
    this.state = state;
    this.recordedRoot = state.root();
  }

  /**
   * Reads the record. If the state directory was moved or copied since, first updates the paths in
   * the record and in the cluster file.
   */
  static DataLocations load(StateDirectory state) throws IOException {
    var locations = new DataLocations(state);
    if (Files.exists(state.getDataLocationsFile())) {
      YamlFiles.read(List.of(state.getDataLocationsFile()), locations::decode);
    } else if (state.containsCluster()) {
      locations.inferFrom(ClusterFile.read(state.getClusterFile()).getConfig());
    }
    if (!locations.recordedRoot.equals(state.root())) {
      locations.relocate();
    }
    return locations;
  }

  /**
   * If {@code clusterFile} is a state directory's, applies the checks of {@code pulse up} to a
   * replica that was started otherwise.
   *
   * @return false if the launcher has run the replica before
   */
  @CanIgnoreReturnValue
  public static boolean checkStart(Path clusterFile, ClusterConfig config, ReplicaConfig replica)
      throws IOException {
    var state = new StateDirectory(clusterFile.toRealPath().resolveSibling(""));
    if (state.containsCluster() && Files.exists(state.getDataLocationsFile())) {
      Path recordedRoot =
          YamlFiles.read(List.of(state.getDataLocationsFile()), new DataLocations(state)::decode)
              .recordedRoot;
      if (!recordedRoot.equals(state.root())) {
        throw new InvalidInputException(
            "state directory %s was moved from %s; start it with pulse up, which updates its paths"
                .formatted(state.root(), recordedRoot));
      }
      DataLocations locations = load(state);
      var _ = new DataCheck(state, locations, null).checkStart(config, List.of(replica));
      return locations.getDirectories(replica.id()).isEmpty();
    }
    return true;
  }

  static List<ReplicaConfig> listReplicas(ClusterConfig config) {
    return config.store().shards().stream().flatMap(shard -> shard.replicas().stream()).toList();
  }

  /** Returns the directories that a replica has used, the most recent one last. */
  List<Path> getDirectories(String id) {
    return directories.getOrDefault(id, List.of());
  }

  /** Records each running replica's directory as its current one, once that holds data. */
  void recordRunningReplicas() throws IOException {
    for (var process : state.listRunningProcesses()) {
      if (process instanceof ReplicaConfig replica
          && DataDirectory.isInitialized(replica.dataDirectory())) {
        List<Path> history = new ArrayList<>(getDirectories(replica.id()));
        history.removeIf(replica.dataDirectory()::equals);
        history.add(replica.dataDirectory());
        directories.put(replica.id(), history);
      }
    }
    write();
  }

  void write() throws IOException {
    YamlFiles.write(
        state.getDataLocationsFile(),
        Map.of("state_directory", state.root(), "replicas", directories));
  }

  @CanIgnoreReturnValue
  private DataLocations decode(YamlNode root) {
    recordedRoot = root.get("state_directory").asPath();
    root.get("replicas")
        .asMap()
        .forEach((id, list) -> directories.put(id, list.asList(YamlNode::asPath)));
    return this;
  }

  /** Version 0.1.0 kept no record. */
  private void inferFrom(ClusterConfig config) {
    for (ReplicaConfig replica : listReplicas(config)) {
      Path directory = replica.dataDirectory();
      if (state.wasStarted(replica.id())) {
        directories.put(replica.id(), List.of(directory));
      }
      Path ownDirectory = state.getDataDirectory(replica.id());
      if (directory.endsWith(state.root().relativize(ownDirectory))
          && DataDirectory.isInitialized(ownDirectory)) {
        Path root = directory.resolve("../..").normalize();
        // Any other directory named data/ID is a replacement disk.
        if (new StateDirectory(root).containsCluster()
            || (Files.notExists(root) && root.endsWith(state.root().getFileName()))) {
          recordedRoot = root;
        }
      }
    }
  }

  private void relocate() throws IOException {
    ClusterFile.read(state.getClusterFile())
        .mapPaths(this::relocatePath)
        .write(state.getClusterFile());
    directories.replaceAll((_, history) -> history.stream().map(this::relocatePath).toList());
    recordedRoot = state.root();
    write();
  }

  /** A path outside the state directory has moved with it if it exists only at the new location. */
  private Path relocatePath(Path path) {
    Path moved = state.root().resolve(recordedRoot.relativize(path)).normalize();
    return path.startsWith(recordedRoot) || (!exists(path) && exists(moved)) ? moved : path;
  }

  private static boolean exists(Path path) {
    return Files.exists(path.endsWith("*") ? path.resolveSibling("") : path);
  }
}
