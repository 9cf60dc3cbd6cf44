package dev.pulsecache.store;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides when a leader hands over to its shard's first listed replica, so that the cluster file
 * can spread leaders over machines and zones. A handover delays writes while every grant is
 * reclaimed, so it needs a stable target on another host or in another zone, and is rate-limited. A
 * warm leader also waits until the target has run its {@code LeaderWarmUp}. A leader whose cache is
 * in use waits until the last fault is well over, and one with a large cache stays.
 */
final class LeaderPreference {
  /** With more grants, the cache is in use. */
  private static final int MAX_GRANT_COUNT = 1000;

  /** With more grants, a handover fails requests. See journal/bugs/voluntary-handovers.md. */
  private static final int MAX_MOVED_GRANT_COUNT = 100_000;

  private static final long STABLE_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_INTERVAL_NS = TimeUnit.MINUTES.toNanos(2);
  private static final long WARM_UP_NS = TimeUnit.SECONDS.toNanos(45);

  /** With a cache in use, every replica must be ready this long. A zone has warmed up by then. */
  private static final long LOADED_WAIT_NS = TimeUnit.MINUTES.toNanos(2);

  /** With a cache in use, the target must also have been able to lead for this long. */
  private static final long LOADED_STABLE_NS = TimeUnit.SECONDS.toNanos(10);

  /** A replica that was missing for less is still warm. */
  private static final long MIN_RESTART_NS = TimeUnit.SECONDS.toNanos(2);

  /** The shards of a zone that returns hand over a second apart, in this many groups. */
  private static final int HANDOVER_GROUP_COUNT = 32;

  private final ReplicaConfig local;

  /** Its replicas are in {@link ElectionOrder}. */
  private ShardConfig shard;

  private long firstReadyNs = Long.MAX_VALUE;
  private long lastPreferredReadyNs = Long.MIN_VALUE;
  private long lastAllReadyNs = Long.MIN_VALUE;
  private long nextHandoverNs;
  private long nextLoadedHandoverNs = Long.MIN_VALUE;

  LeaderPreference(ShardConfig shard, ReplicaConfig local, long nowNs) {
    this.shard = shard;
    this.local = local;
    this.nextHandoverNs = nowNs + STABLE_NS;
  }

  void recordReady(long nowNs) {
    firstReadyNs = Math.min(firstReadyNs, nowNs);
  }

  void updateShard(ShardConfig newShard) {
    shard = newShard;
  }

  String getPreferredId() {
    return shard.replicas().getFirst().id();
  }

  /** Prefers another zone, because the replicas of one zone often drain together. */
  String chooseSuccessor(List<String> reachableIds) {
    return shard.replicas().stream()
        .filter(replica -> reachableIds.contains(replica.id()))
        .min(Comparator.comparing(replica -> Objects.equals(replica.zone(), local.zone())))
        .map(ReplicaConfig::id)
        .orElseGet(this::getPreferredId);
  }

  /**
   * Call it on every tick.
   *
   * @param readyFollowerIds empty on a follower
   * @param canLeadNow false postpones a handover to that replica, and restarts no wait
   */
  boolean pollHandover(
      List<String> readyFollowerIds, Predicate<String> canLeadNow, long grantCount, long nowNs) {
    ReplicaConfig preferred = shard.replicas().getFirst();
    boolean isOnAnotherHost =
        !preferred.linkAddress().host().equals(local.linkAddress().host())
            || !Objects.equals(preferred.zone(), local.zone());
    if (!isOnAnotherHost) {
      nextHandoverNs = Math.max(nextHandoverNs, nowNs + STABLE_NS);
    }
    boolean isPreferredReady = readyFollowerIds.contains(preferred.id());
    if (isPreferredReady) {
      lastPreferredReadyNs = nowNs;
    } else if (nowNs - MIN_RESTART_NS >= lastPreferredReadyNs) {
      long waitNs = nowNs - WARM_UP_NS < firstReadyNs ? STABLE_NS : WARM_UP_NS + getOffsetNs();
      nextHandoverNs = Math.max(nextHandoverNs, nowNs + waitNs);
    }
    boolean isPossible = isPreferredReady && canLeadNow.test(preferred.id());
    updateLoadedWait(readyFollowerIds.size() >= shard.replicas().size() - 1, isPossible, nowNs);
    if (!isPossible
        || nowNs < nextHandoverNs
        || grantCount > MAX_MOVED_GRANT_COUNT
        || (grantCount > MAX_GRANT_COUNT && nowNs < nextLoadedHandoverNs)) {
      return false;
    }
    nextHandoverNs = nowNs + MIN_INTERVAL_NS;
    return true;
  }

  private void updateLoadedWait(boolean areAllReady, boolean isPossible, long nowNs) {
    if (areAllReady && lastAllReadyNs <= nowNs - MIN_RESTART_NS) {
      nextLoadedHandoverNs = nowNs + LOADED_WAIT_NS + getOffsetNs();
    } else if (!areAllReady || !isPossible) {
      nextLoadedHandoverNs = Math.max(nextLoadedHandoverNs, nowNs + LOADED_STABLE_NS);
    }
    if (areAllReady) {
      lastAllReadyNs = nowNs;
    }
  }

  private long getOffsetNs() {
    return TimeUnit.SECONDS.toNanos(shard.index() % HANDOVER_GROUP_COUNT);
  }
}
