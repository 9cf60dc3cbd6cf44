package dev.pulsecache.store;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders a shard's replicas as successors of a failed leader. Every replica computes the same order
 * from the cluster file.
 *
 * <p>The preferred replica comes first, so it wins its shard back. The shards that prefer one zone
 * are then assigned, in the order of their indexes, to whichever other zone has the fewest leaders
 * so far. The preferred zone's other replicas come last, because they often fail with the leader.
 * Without zones, hosts take their role. See journal/successor-order.md.
 */
final class ElectionOrder {
  private ElectionOrder() {}

  /** Returns the shard at {@code shardIndex}, with its replicas in the order of succession. */
  static ShardConfig sortReplicas(List<ShardConfig> shards, int shardIndex) {
    ShardConfig shard = shards.get(shardIndex);
    String lostDomain = getPreferredDomain(shard);
    Map<String, Integer> leaderCounts = new HashMap<>();
    shards.forEach(other -> leaderCounts.merge(getPreferredDomain(other), 1, Integer::sum));
    for (ShardConfig earlier : shards.subList(0, shardIndex)) {
      if (getPreferredDomain(earlier).equals(lostDomain)) {
        leaderCounts.merge(sortDomains(earlier, leaderCounts).getFirst(), 1, Integer::sum);
      }
    }
    List<String> domains = sortDomains(shard, leaderCounts);
    List<ReplicaConfig> replicas = new ArrayList<>(shard.replicas());
    replicas
        .subList(1, replicas.size())
        .sort(Comparator.comparingInt(replica -> domains.indexOf(getDomain(replica))));
    return new ShardConfig(shard.index(), List.copyOf(replicas));
  }

  /** Returns the failure domains of {@code shard}, in the order of succession. */
  private static List<String> sortDomains(ShardConfig shard, Map<String, Integer> leaderCounts) {
    return shard.replicas().stream()
        .map(ElectionOrder::getDomain)
        .distinct()
        .sorted(
            Comparator.<String, Boolean>comparing(getPreferredDomain(shard)::equals)
                .thenComparingInt(domain -> leaderCounts.getOrDefault(domain, 0)))
        .toList();
  }

  private static String getPreferredDomain(ShardConfig shard) {
    return getDomain(shard.replicas().getFirst());
  }

  private static String getDomain(ReplicaConfig replica) {
    return requireNonNullElse(replica.zone(), replica.linkAddress().host());
  }
}
