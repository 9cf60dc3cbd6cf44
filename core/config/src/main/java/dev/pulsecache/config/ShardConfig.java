package dev.pulsecache.config;

import java.util.List;

/** One Raft group of the store. */
public record ShardConfig(int index, List<ReplicaConfig> replicas) {
  public static final int MIN_REPLICA_COUNT = 3;

  /** In three zones, this many replicas survive the loss of a zone and one more restart. */
  public static final int MAX_REPLICA_COUNT = 5;

  public int getMajority() {
    return replicas.size() / 2 + 1;
  }
}
