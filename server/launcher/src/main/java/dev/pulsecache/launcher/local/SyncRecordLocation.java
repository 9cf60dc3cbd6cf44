package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.replication.disk.SyncRecord;
import java.io.IOException;
import java.nio.file.Path;

/** Where a replica keeps its {@link SyncRecord}. */
final class SyncRecordLocation {
  private SyncRecordLocation() {}

  /** Returns the record of a replica that runs in {@code state}. */
  static Path getFile(ClusterConfig config, ReplicaConfig replica, StateDirectory state) {
    Path directory = config.store().syncRecordDirectory();
    return directory == null
        ? getFileBeside(state.getClusterFile(), replica)
        : directory.resolve(getFileName(replica));
  }

  /**
   * Returns the record of a replica that runs from {@code clusterFile}, with no state directory.
   */
  static Path getStandaloneFile(ClusterConfig config, ReplicaConfig replica, Path clusterFile)
      throws IOException {
    Path directory = config.store().syncRecordDirectory();
    if (directory == null) {
      // The file's directory and the address separate deployments with one name on one host.
      Path fileDirectory = clusterFile.toAbsolutePath().resolveSibling("").toRealPath();
      directory =
          getUserStateDirectory()
              .resolve(
                  "pulse-cache",
                  "%s-%08x".formatted(config.name(), fileDirectory.toString().hashCode()),
                  replica.raftAddress().toString());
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
