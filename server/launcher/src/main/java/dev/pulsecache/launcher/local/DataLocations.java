package dev.pulsecache.launcher.local;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.config.yaml.YamlFiles;
import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.LossAcceptance;
import dev.pulsecache.replication.disk.SyncRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directories in which the replicas of a state directory have kept data, and where the state
 * directory itself was then. Each replica process records its own, so the record does not depend on
 * the launcher's survival. Use it under the state directory's lock.
 */
final class DataLocations {
  /**
   * The data of one replica.
   *
   * @param paths the directories that it has used; the last is the current one
   * @param directoryId that of the current directory; empty if it is unknown
   * @param startNumber its {@link DataDirectory#readStartNumber}, which an earlier copy lacks
   * @param isCreated false while the replica's shard still has to be created
   */
  record Entry(
      int shardIndex, List<Path> paths, String directoryId, long startNumber, boolean isCreated) {
    boolean hasDirectoryId(Path path) {
      try {
        return directoryId.equals(DataDirectory.readDirectoryId(path));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Returns whether {@code path} is known to have the data of the latest recorded start. */
    boolean hasLatestStart(Path path) {
      return startNumber > 0 && hasDirectoryId(path) && readStartNumber(path) >= startNumber;
    }

    /** Returns whether {@code path} is known to have the data of an earlier start. */
    boolean hasEarlierStart(Path path) {
      long number = readStartNumber(path);
      return number > 0 && number < startNumber;
    }

    /** Returns whether a replica has initialized {@code path}, but never joined its shard on it. */
    static boolean hasNeverJoined(Path path) {
      try {
        return DataDirectory.readDirectoryId(path) != null && readStartNumber(path) == 0;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static long readStartNumber(Path path) {
      try {
        return DataDirectory.readStartNumber(path);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private Entry withPaths(List<Path> newPaths) {
      return new Entry(shardIndex, newPaths, directoryId, startNumber, isCreated);
    }
  }

  private static final int UNKNOWN_SHARD_INDEX = -1;

  private final StateDirectory state;
  private final Map<String, Entry> entries = new TreeMap<>();
  private Path recordedRoot;

  private DataLocations(StateDirectory state) {
    this.state = state;
    this.recordedRoot = state.root();
  }

  /**
   * Reads the record. If the state directory was moved or copied since, first updates the paths in
   * the record and in the cluster file.
   */
  static DataLocations load(StateDirectory state) throws IOException {
    DataLocations locations = read(state);
    if (!locations.recordedRoot.equals(state.root())) {
      locations.relocate();
    }
    return locations;
  }

  /** Reads the record for a process that has read the cluster file already. */
  static DataLocations loadUnmoved(StateDirectory state) {
    DataLocations locations = read(state);
    if (!locations.recordedRoot.equals(state.root())) {
      throw new InvalidInputException(
          "state directory %s was moved from %s; start it with pulse up, which updates its paths"
              .formatted(state.root(), locations.recordedRoot));
    }
    return locations;
  }

  private static DataLocations read(StateDirectory state) {
    var locations = new DataLocations(state);
    if (Files.exists(state.getDataLocationsFile())) {
      YamlFiles.read(List.of(state.getDataLocationsFile()), locations::decode);
    } else if (state.containsCluster()) {
      locations.inferFrom(ClusterFile.read(state.getClusterFile()).getConfig());
    }
    return locations;
  }

  static List<ReplicaConfig> listReplicas(ClusterConfig config) {
    return config.store().shards().stream().flatMap(shard -> shard.replicas().stream()).toList();
  }

  @Nullable Entry findEntry(String id) {
    return entries.get(id);
  }

  /**
   * Returns whether {@code id} has only run before its shard was created. The record alone does not
   * show that, because a replica updates it after the creation.
   */
  boolean isUnused(String id) {
    Entry entry = entries.get(id);
    return entry != null
        && !entry.isCreated
        && entry.hasDirectoryId(entry.paths.getLast())
        && !DataDirectory.hasCompleteData(entry.paths.getLast());
  }

  /** Returns the ids under which replicas of a shard have kept data. */
  List<String> listReplicaIds(int shardIndex) {
    return entries.entrySet().stream()
        .filter(entry -> entry.getValue().shardIndex == shardIndex && entry.getValue().isCreated)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Adds the replicas that {@code pulse run} has run with {@code file}. */
  void importMarkers(ClusterFile file) throws IOException {
    Path source = file.getSource();
    for (ReplicaConfig replica : listReplicas(file.getConfig())) {
      if (source != null && Files.exists(ReplicaHistory.getMarker(source, replica))) {
        addListedDirectory(replica);
        Path target = SyncRecordLocation.getFile(file.getConfig(), replica, state);
        SyncRecord.copyIfLater(
            SyncRecordLocation.getStandaloneFile(file.getConfig(), replica, source),
            target,
            replica.dataDirectory());
        SyncRecordLocation.importEarlierRecord(source, target, replica);
      }
    }
  }

  /** Lets a stopped replica start on its directory, whatever is known against it. */
  void acceptLoss(ClusterConfig config, ReplicaConfig replica) throws IOException {
    new LossAcceptance(SyncRecordLocation.getFile(config, replica, state), replica.dataDirectory())
        .createFiles();
    if (DataDirectory.isInitialized(replica.dataDirectory())) {
      recordDirectory(replica, /* isCreated= */ true);
    }
  }

  /** Records the directory of {@code replica} as its current one. */
  void recordDirectory(ReplicaConfig replica, boolean isCreated) throws IOException {
    Path directory = replica.dataDirectory();
    Entry previous = entries.get(replica.id());
    List<Path> paths = new ArrayList<>(previous == null ? List.of() : previous.paths);
    paths.removeIf(directory::equals);
    paths.add(directory);
    String directoryId = requireNonNullElse(DataDirectory.readDirectoryId(directory), "");
    entries.put(
        replica.id(),
        new Entry(
            replica.shardIndex(),
            paths,
            directoryId,
            DataDirectory.readStartNumber(directory),
            isCreated));
    if (!Objects.equals(previous, entries.get(replica.id()))) {
      write();
    }
  }

  void write() throws IOException {
    Map<String, Object> replicas = new TreeMap<>();
    entries.forEach(
        (id, entry) ->
            replicas.put(
                id,
                new TreeMap<>(
                    Map.of(
                        "shard",
                        entry.shardIndex,
                        "paths",
                        entry.paths,
                        "directory_id",
                        entry.directoryId,
                        "start_number",
                        entry.startNumber,
                        "created",
                        entry.isCreated))));
    YamlFiles.write(
        state.getDataLocationsFile(),
        Map.of("state_directory", state.root(), "replicas", replicas));
  }

  @CanIgnoreReturnValue
  private DataLocations decode(YamlNode root) {
    recordedRoot = root.get("state_directory").asPath();
    root.get("replicas").asMap().forEach((id, node) -> entries.put(id, decodeEntry(node)));
    entries.values().removeIf(entry -> entry.paths.isEmpty());
    return this;
  }

  /** Up to version 0.3.0, an entry was only its list of paths. */
  private static Entry decodeEntry(YamlNode node) {
    return node.isList()
        ? new Entry(UNKNOWN_SHARD_INDEX, node.asList(YamlNode::asPath), "", 0, true)
        : new Entry(
            node.get("shard").asInt(UNKNOWN_SHARD_INDEX, StoreConfig.MAX_SHARD_COUNT),
            node.get("paths").asList(YamlNode::asPath),
            node.get("directory_id").asString(),
            node.get("start_number").orDefault(0).asLong(0, Long.MAX_VALUE),
            node.get("created").asBoolean());
  }

  private void addListedDirectory(ReplicaConfig replica) {
    entries.putIfAbsent(
        replica.id(),
        new Entry(replica.shardIndex(), List.of(replica.dataDirectory()), "", 0, true));
  }

  /** Version 0.1.0 kept no record. */
  private void inferFrom(ClusterConfig config) {
    for (ReplicaConfig replica : listReplicas(config)) {
      Path directory = replica.dataDirectory();
      if (state.wasStarted(replica.id())) {
        addListedDirectory(replica);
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
    if (!state.listRunningIds().isEmpty()) {
      throw new LaunchException(
          "state directory %s was moved from %s while its processes were running; stop them with pulse down"
              .formatted(state.root(), recordedRoot));
    }
    ClusterFile relocated = ClusterFile.read(state.getClusterFile()).mapPaths(this::relocatePath);
    checkNotShared(relocated.getConfig());
    Map<String, Entry> moved = new TreeMap<>(entries);
    moved.replaceAll(
        (_, entry) -> entry.withPaths(entry.paths.stream().map(this::relocatePath).toList()));
    relocated.write(state.getClusterFile());
    entries.putAll(moved);
    recordedRoot = state.root();
    write();
  }

  /** Refuses a copy that would write to the directories of its original. */
  private void checkNotShared(ClusterConfig config) throws IOException {
    var original = new StateDirectory(recordedRoot);
    if (!original.containsCluster() || Files.isSameFile(recordedRoot, state.root())) {
      return;
    }
    List<Path> originalPaths =
        listStorePaths(ClusterFile.read(original.getClusterFile()).getConfig());
    List<Path> sharedPaths =
        listStorePaths(config).stream().filter(originalPaths::contains).toList();
    if (!sharedPaths.isEmpty()) {
      throw new InvalidInputException(
          "state directory %s is a copy of %s, and both list %s; copy those directories too, and list the copies in %s and %s"
              .formatted(
                  state.root(),
                  recordedRoot,
                  sharedPaths,
                  state.getClusterFile(),
                  state.getDataLocationsFile()));
    }
  }

  private static List<Path> listStorePaths(ClusterConfig config) {
    return Stream.concat(
            listReplicas(config).stream().map(ReplicaConfig::dataDirectory),
            Stream.ofNullable(config.store().syncRecordDirectory()))
        .toList();
  }

  /**
   * A path outside the state directory has moved with it if it exists at the new location. Either
   * location may belong to another project, so a data directory is recognized by its id.
   */
  private Path relocatePath(Path path) {
    Path moved = state.root().resolve(recordedRoot.relativize(path)).normalize();
    if (path.startsWith(recordedRoot) || moved.equals(path)) {
      return moved;
    }
    for (Entry entry : entries.values()) {
      if (entry.paths.getLast().equals(path)
          && DataDirectory.isInitialized(path)
          && !entry.hasDirectoryId(moved)) {
        if (!entry.hasDirectoryId(path) && DataDirectory.isInitialized(moved)) {
          throw new InvalidInputException(
              "state directory %s was moved from %s, and its data may be in %s or in %s; correct the paths in %s and %s"
                  .formatted(
                      state.root(),
                      recordedRoot,
                      path,
                      moved,
                      state.getClusterFile(),
                      state.getDataLocationsFile()));
        }
        return path;
      }
    }
    return Files.exists(moved.endsWith("*") ? moved.resolveSibling("") : moved) ? moved : path;
  }
}
