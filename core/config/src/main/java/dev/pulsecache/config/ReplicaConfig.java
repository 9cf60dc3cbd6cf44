package dev.pulsecache.config;

import java.nio.file.Path;
import java.util.List;

/** One replica of a store shard. */
public record ReplicaConfig(
    String id,
    int shardIndex,
    Address linkAddress,
    Address raftAddress,
    Address adminAddress,
    Path dataDirectory)
    implements ProcessConfig {
  @Override
  public List<Address> getAddresses() {
    return List.of(linkAddress, raftAddress, adminAddress);
  }
}
