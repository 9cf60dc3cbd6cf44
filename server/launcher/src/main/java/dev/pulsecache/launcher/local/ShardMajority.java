package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** Refuses a planned stop of replicas that would stop their shard. */
public final class ShardMajority {
  private ShardMajority() {}

  /** Throws if a shard has a majority of ready replicas, but none without {@code stoppingIds}. */
  public static void checkStop(
      ClusterConfig config, Collection<String> stoppingIds, Predicate<String> isReady)
      throws LaunchException {
    checkShards(config, stoppingIds, isReady, /* permitsStoppedShard= */ true);
  }

  /** Throws unless each shard of {@code removedIds} has a ready majority without them. */
  public static void checkRemainder(
      ClusterConfig config, Collection<String> removedIds, Predicate<String> isReady)
      throws LaunchException {
    checkShards(config, removedIds, isReady, /* permitsStoppedShard= */ false);
  }

  private static void checkShards(
      ClusterConfig config,
      Collection<String> stoppingIds,
      Predicate<String> isReady,
      boolean permitsStoppedShard)
      throws LaunchException {
    for (ShardConfig shard : config.store().shards()) {
      List<String> ids = shard.replicas().stream().map(ReplicaConfig::id).toList();
      List<String> readyIds = ids.stream().filter(isReady).toList();
      long remainingCount = readyIds.stream().filter(id -> !stoppingIds.contains(id)).count();
      boolean isStopped = readyIds.size() < shard.getMajority();
      if (remainingCount < shard.getMajority()
          && !(isStopped && permitsStoppedShard)
          && ids.stream().anyMatch(stoppingIds::contains)) {
        throw new LaunchException(
            "Without %s, shard %d would stop: it needs %d of its %d replicas, and only %s are ready"
                .formatted(
                    ids.stream().filter(stoppingIds::contains).toList(),
                    shard.index(),
                    shard.getMajority(),
                    ids.size(),
                    readyIds));
      }
    }
  }
}
