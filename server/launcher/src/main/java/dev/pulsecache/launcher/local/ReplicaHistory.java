package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.StoredState;
import dev.pulsecache.replication.disk.SyncRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is known about a replica's earlier runs outside its data directory, which may be missing:
 * the {@link DataLocations} if its cluster file is in a state directory, and otherwise a marker
 * beside that file. The replica's process keeps it current. Thread-safe.
 */
public final class ReplicaHistory {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaHistory.class);

  private final ReplicaConfig replica;
  private final Path clusterFile;
  private final @Nullable StateDirectory state;
  private final Path syncRecordFile;
  private final boolean mayCreateShard;
  private final boolean hadCompleteData;
  private final boolean isSuperseded;
  private boolean isReadyRecorded;
  private boolean isFailureLogged;

  private record RecordedState(boolean isCreated, boolean isSuperseded) {}

  /** Throws if the {@link DataCheck} of the file's state directory refuses the start. */
  public ReplicaHistory(
      Path clusterFile, ClusterConfig config, ReplicaConfig replica, boolean isStartedByLauncher)
      throws IOException {
    this.replica = replica;
    this.clusterFile = clusterFile;
    var parent = new StateDirectory(clusterFile.toRealPath().resolveSibling(""));
    state = parent.containsCluster() ? parent : null;
    syncRecordFile =
        state == null
            ? SyncRecordLocation.getStandaloneFile(config, replica, clusterFile)
            : SyncRecordLocation.getFile(config, replica, state);
    hadCompleteData = DataDirectory.hasCompleteData(replica.dataDirectory());
    RecordedState recorded =
        state == null
            ? new RecordedState(/* isCreated= */ false, /* isSuperseded= */ false)
            : parent.runLocked(_ -> checkStart(parent, config, replica));
    isSuperseded = recorded.isSuperseded();
    mayCreateShard =
        !recorded.isCreated()
            && !Files.exists(getMarker(clusterFile, replica))
            && switch (config.store().creation()) {
              case NEVER -> false;
              case BY_LAUNCHER -> isStartedByLauncher;
              case BY_ANY_START -> true;
            };
    if (!DataDirectory.isInitialized(replica.dataDirectory())) {
      logger.warn(
          "data_directory {} has no data; starting {} empty, to copy whatever its peers have",
          replica.dataDirectory(),
          replica.id());
    }
  }

  static Path getMarker(Path clusterFile, ReplicaConfig replica) {
    return Path.of(clusterFile + ".replicas", replica.id());
  }

  public Path getSyncRecordFile() {
    return syncRecordFile;
  }

  /** Returns whether the replica may create its shard if all three data directories are empty. */
  public boolean mayCreateShard() {
    return mayCreateShard;
  }

  /**
   * Adopts an earlier release's sync record, and makes a superseded directory count as lost, if it
   * is this replica's and is not in use.
   */
  public void prepareDirectory(ReplicaSettings settings) throws IOException {
    SyncRecordLocation.importEarlierRecord(
        state == null ? clusterFile : state.getClusterFile(), syncRecordFile, replica);
    if (isSuperseded) {
      // Other hosts may have such a directory too. The replicas count them, and refuse two.
      try (var directory =
          new DataDirectory(
              settings.dataDirectory(),
              settings.groupId(),
              settings.localId(),
              settings.getMemberIds())) {
        var _ = StoredState.loadFrom(directory);
        directory.markIncomplete();
      }
    }
  }

  /** Records this process, once it has locked its data directory. It must precede any creation. */
  public void recordStart() throws IOException {
    StateDirectory directory = state;
    if (directory == null) {
      return;
    }
    directory.runLocked(
        _ -> {
          DataLocations locations = DataLocations.loadUnmoved(directory);
          if (locations.findEntry(replica.id()) == null || locations.isUnused(replica.id())) {
            locations.recordDirectory(replica, /* isCreated= */ hadCompleteData);
          }
          if (directory.findProcess(replica.id()).isEmpty()
              && clusterFile.toRealPath().equals(directory.getClusterFile())) {
            directory.recordProcess(
                replica.id(),
                OsProcess.find(ProcessHandle.current().pid()).orElseThrow(),
                directory.createSnapshot());
          }
          return locations;
        });
  }

  /**
   * Records that the shard exists, and that the directory has caught up with it. A call after a
   * failure tries again.
   */
  public synchronized void recordReady() {
    if (isReadyRecorded) {
      return;
    }
    StateDirectory directory = state;
    try {
      if (directory == null) {
        Path marker = getMarker(clusterFile, replica);
        Files.createDirectories(marker.getParent());
        Files.write(marker, new byte[0]);
      } else {
        directory.runLocked(
            _ -> {
              DataLocations.loadUnmoved(directory).recordDirectory(replica, /* isCreated= */ true);
              return replica;
            });
      }
      isReadyRecorded = true;
    } catch (IOException | InvalidInputException e) {
      if (!isFailureLogged && (directory != null || mayCreateShard)) {
        isFailureLogged = true;
        logger.warn(
            "Cannot record beside {} that {} has data, so its loss may go unnoticed: {}",
            clusterFile,
            replica.id(),
            e.toString());
      }
    }
  }

  private static RecordedState checkStart(
      StateDirectory state, ClusterConfig config, ReplicaConfig replica) throws IOException {
    DataLocations locations = DataLocations.loadUnmoved(state);
    var check = new DataCheck(state, locations, state.readLaunchOptions(), null);
    var _ = check.checkStart(config, List.of(replica));
    DataLocations.Entry entry = locations.findEntry(replica.id());
    Path ownRecord = SyncRecordLocation.getFileBeside(state.getClusterFile(), replica);
    if (entry == null && Files.exists(ownRecord)) {
      // By removing the entry, an operator accepts the directory as it is.
      SyncRecord.deleteRecord(ownRecord, replica.dataDirectory());
    }
    return new RecordedState(
        entry != null && entry.isCreated(), check.isSuperseded(config, replica));
  }
}
