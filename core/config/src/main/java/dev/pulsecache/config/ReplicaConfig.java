package dev.pulsecache.config;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica of a store shard. */
public record ReplicaConfig(
    String id,
    int shardIndex,
    Address linkAddress,
    Address raftAddress,
    Address adminAddress,
    Path dataDirectory,
    @Nullable String zone)
    implements ProcessConfig {
  /** Creates a replica without a zone. */
  public ReplicaConfig(
      String id,
      int shardIndex,
      Address linkAddress,
      Address raftAddress,
      Address adminAddress,
      Path dataDirectory) {
    this(id, shardIndex, linkAddress, raftAddress, adminAddress, dataDirectory, null);
  }

  @Override
  public List<Address> getAddresses() {
    return List.of(linkAddress, raftAddress, adminAddress);
  }
}
