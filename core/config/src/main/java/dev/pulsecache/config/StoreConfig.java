package dev.pulsecache.config;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated key-value store.
 *
 * @param shardCount zero if the cluster has no store
 * @param replicaCount that of each shard that is not listed; the first shard's if they are listed
 * @param initialShardCount the count with which the store was created; it numbers the partitions
 * @param mayBeResharded whether the file states {@code initial_shards}, as it must for a reshard
 * @param shards empty if the file gives only a count; the local launcher replaces each count by a
 *     list before it starts a process
 * @param syncRecordDirectory where each replica records its last sync; null for the default
 */
public record StoreConfig(
    int shardCount,
    int replicaCount,
    int initialShardCount,
    boolean mayBeResharded,
    List<ShardConfig> shards,
    ShardCreation creation,
    @Nullable Path syncRecordDirectory) {
  /**
   * What creates a shard, other than {@code pulse store init}, if it is not known to have existed.
   */
  public enum ShardCreation {
    NEVER,
    /**
     * The default: the local launcher, whose state directory records the shards that it has run.
     */
    BY_LAUNCHER,
    BY_ANY_START
  }

  public static final int MAX_SHARD_COUNT = 1_024;
}
