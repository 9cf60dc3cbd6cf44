package dev.pulsecache.config;

import java.util.List;

/**
 * The replicated key-value store.
 *
 * @param shardCount zero if the cluster has no store
 * @param initialShardCount the count with which the store was created; it numbers the partitions
 * @param shards empty if the file gives only a count; the local launcher replaces each count by a
 *     list before it starts a process
 * @param allowsCreation whether replicas that have no data and are not known to have run create
 *     their shard without {@code pulse store init}
 */
public record StoreConfig(
    int shardCount, int initialShardCount, List<ShardConfig> shards, boolean allowsCreation) {
  public static final int MAX_SHARD_COUNT = 1_024;
}
