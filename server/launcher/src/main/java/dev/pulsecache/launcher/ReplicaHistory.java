package dev.pulsecache.launcher;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.launcher.local.DataLocations;
import dev.pulsecache.replication.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is known about a replica's earlier runs outside its data directory, which may be missing.
 * The launcher keeps {@link DataLocations}. A replica of {@code pulse run} leaves a marker beside
 * its cluster file.
 */
final class ReplicaHistory {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaHistory.class);

  /** Whether the replica may create its shard if all three data directories are empty. */
  final boolean mayCreateShard;

  private final Path marker;
  private boolean isMarkerDue;

  /** Throws if the checks of {@link DataLocations#checkStart} refuse the start. */
  ReplicaHistory(Path clusterFile, ClusterConfig config, ReplicaConfig replica) throws IOException {
    boolean isNew = DataLocations.checkStart(clusterFile, config, replica);
    marker = Path.of(clusterFile + ".replicas", replica.id());
    mayCreateShard = config.store().allowsCreation() && isNew && !Files.exists(marker);
    isMarkerDue = mayCreateShard && !LauncherAttachment.isStartedByLauncher();
    if (!DataDirectory.isInitialized(replica.dataDirectory())) {
      logger.warn(
          "data_directory {} has no data; starting {} empty, to copy whatever its peers have",
          replica.dataDirectory(),
          replica.id());
    }
  }

  /** Records that the shard exists. Only the first call has an effect. */
  void recordReady() {
    if (!isMarkerDue) {
      return;
    }
    isMarkerDue = false;
    try {
      Files.createDirectories(marker.getParent());
      Files.write(marker, new byte[0]);
    } catch (IOException e) {
      logger.warn(
          "Cannot write {}, so the loss of all data directories would start an empty shard; set store.allow_creation: false ({})",
          marker,
          e.toString());
    }
  }
}
