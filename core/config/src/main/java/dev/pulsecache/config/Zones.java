package dev.pulsecache.config;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The availability zones of a cluster.
 *
 * @param names empty if the cluster uses no zones
 */
public record Zones(List<String> names) {
  public static final Zones NONE = new Zones(List.of());
  public static final int MAX_COUNT = 64;

  /** The environment variable that names the zone of an instance of a DNS service. */
  public static final String VARIABLE = "PULSE_ZONE";

  /** Returns the zones {@code zone-0} to {@code zone-(count - 1)}. */
  public static Zones ofCount(int count) {
    return new Zones(IntStream.range(0, count).mapToObj(index -> "zone-" + index).toList());
  }

  public int getCount() {
    return names.size();
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }

  /** Returns the zone of the instance or replica with {@code index}, or null without zones. */
  public @Nullable String selectZone(int index) {
    return isEmpty() ? null : names.get(index % names.size());
  }

  /**
   * Returns the index of the replica that a shard lists at {@code position}. The first is the
   * preferred leader, so consecutive shards start in different zones.
   */
  public int selectReplicaIndex(int shardIndex, int position, int replicaCount) {
    int leaderIndex = shardIndex % Math.clamp(names.size(), 1, replicaCount);
    return (leaderIndex + position) % replicaCount;
  }

  /** Returns the zone that has a majority of a shard's replicas, if there are other zones. */
  public Optional<String> findMajorityZone(StoreConfig store, int shardIndex) {
    List<@Nullable String> replicaZones = new ArrayList<>();
    if (store.shards().isEmpty()) {
      IntStream.range(0, store.replicaCount())
          .forEach(index -> replicaZones.add(selectZone(index)));
    } else {
      store
          .shards()
          .get(shardIndex)
          .replicas()
          .forEach(replica -> replicaZones.add(replica.zone()));
    }
    return names.stream()
        .filter(_ -> names.size() > 1)
        .filter(name -> 2 * Collections.frequency(replicaZones, name) > replicaZones.size())
        .findFirst();
  }
}
