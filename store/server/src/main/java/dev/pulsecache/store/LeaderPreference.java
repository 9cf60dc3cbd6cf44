package dev.pulsecache.store;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a leader hands over to its shard's first listed replica, so that the cluster file
 * can spread leaders over machines. A handover delays writes while every grant is reclaimed, so it
 * needs a stable target on another host or in another zone and a nearly empty cache, and is
 * rate-limited.
 */
final class LeaderPreference {
  private static final int MAX_GRANT_COUNT = 1000;
  private static final long STABLE_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_INTERVAL_NS = TimeUnit.MINUTES.toNanos(2);

  private final String preferredId;
  private final boolean isOnAnotherHost;
  private long nextHandoverNs;

  LeaderPreference(ShardConfig shard, ReplicaConfig local, long nowNs) {
    ReplicaConfig preferred = shard.replicas().getFirst();
    this.preferredId = preferred.id();
    this.isOnAnotherHost =
        !preferred.linkAddress().host().equals(local.linkAddress().host())
            || !Objects.equals(preferred.zone(), local.zone());
    this.nextHandoverNs = nowNs + STABLE_NS;
  }

  String getPreferredId() {
    return preferredId;
  }

  String chooseSuccessor(List<String> reachableIds) {
    return reachableIds.isEmpty() || reachableIds.contains(preferredId)
        ? preferredId
        : reachableIds.getFirst();
  }

  /** Call it on every tick. {@code readyFollowerIds} is empty on a follower. */
  boolean pollHandover(List<String> readyFollowerIds, long grantCount, long nowNs) {
    if (!isOnAnotherHost
        || grantCount > MAX_GRANT_COUNT
        || !readyFollowerIds.contains(preferredId)) {
      nextHandoverNs = Math.max(nextHandoverNs, nowNs + STABLE_NS);
    }
    if (nowNs < nextHandoverNs) {
      return false;
    }
    nextHandoverNs = nowNs + MIN_INTERVAL_NS;
    return true;
  }
}
