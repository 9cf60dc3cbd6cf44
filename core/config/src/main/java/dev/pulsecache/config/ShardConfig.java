package dev.pulsecache.config;

import java.util.List;

/** One Raft group of the store. */
public record ShardConfig(int index, List<ReplicaConfig> replicas) {
  public static final int REPLICA_COUNT = 3;
}
