package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.replication.disk.SyncRecord;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a replica keeps its {@link SyncRecord}. */
final class SyncRecordLocation {
  private SyncRecordLocation() {}

  /** {@code state} is null for a replica that runs without a state directory. */
  static Path getFile(ClusterConfig config, ReplicaConfig replica, @Nullable StateDirectory state) {
    Path directory = config.store().syncRecordDirectory();
    if (directory == null && state != null) {
      return getFileBeside(state.getClusterFile(), replica);
    }
    if (directory == null) {
      // The address separates clusters with one name on one host.
      directory =
          getUserStateDirectory()
              .resolve("pulse-cache", config.name(), replica.raftAddress().toString());
    }
    return directory.resolve(getFileName(replica));
  }

  /** Adopts the record beside {@code clusterFile}, which is where earlier releases kept it. */
  static void importEarlierRecord(Path clusterFile, Path target, ReplicaConfig replica)
      throws IOException {
    SyncRecord.copyIfLater(getFileBeside(clusterFile, replica), target, replica.dataDirectory());
  }

  static Path getFileBeside(Path clusterFile, ReplicaConfig replica) {
    return Path.of(clusterFile + ".replicas", getFileName(replica));
  }

  private static String getFileName(ReplicaConfig replica) {
    return replica.id() + ".synced";
  }

  /** Follows the XDG Base Directory Specification, which ignores a relative path. */
  private static Path getUserStateDirectory() {
    Path directory = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    return directory.isAbsolute()
        ? directory
        : Path.of(
            System.getenv().getOrDefault("HOME", System.getProperty("user.home")),
            ".local",
            "state");
  }
}
