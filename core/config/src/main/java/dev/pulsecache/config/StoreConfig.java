package dev.pulsecache.config;

import java.util.List;

/**
 * The replicated key-value store.
 *
 * @param shardCount zero if the cluster has no store
 * @param shards empty if the file gives only a count; the local launcher replaces each count by a
 *     list before it starts a process
 */
public record StoreConfig(int shardCount, List<ShardConfig> shards) {}
