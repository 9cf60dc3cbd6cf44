package dev.pulsecache.store;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.config.Zones;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ElectionOrderTest {
  @ParameterizedTest
  @CsvSource({"3, 3", "3, 5", "4, 5", "5, 5"})
  void survivingZonesLeadEqualSharesOfAnyShardCount(int zoneCount, int replicaCount) {
    Zones zones = Zones.ofCount(zoneCount);
    for (int shardCount = zoneCount; shardCount <= 110; shardCount++) {
      List<ShardConfig> shards = createShards(zones, shardCount, replicaCount);
      for (String lostZone : zones.names()) {
        Map<String, Long> leaderCounts =
            shards.stream()
                .map(shard -> findFirstSurvivorZone(shards, shard.index(), lostZone))
                .collect(groupingBy(zone -> zone, counting()));

        assertThat(Collections.max(leaderCounts.values()))
            .as("%d shards without %s: %s", shardCount, lostZone, leaderCounts)
            .isEqualTo(Math.ceilDiv(shardCount, zoneCount - 1));
      }
    }
  }

  @Test
  void preferredReplicaIsFirstAndItsZoneIsLast() {
    List<ShardConfig> shards = createShards(Zones.ofCount(3), 6, 5);

    assertThat(listIds(shards, 0)).containsExactly("0", "1", "4", "2", "3");
    assertThat(listIds(shards, 3)).containsExactly("0", "2", "1", "4", "3");
  }

  @Test
  void hostsTakeTheRoleOfMissingZones() {
    List<ShardConfig> shards = createShards(Zones.NONE, 2, 3);

    assertThat(listIds(shards, 0)).containsExactly("0", "1", "2");
    assertThat(listIds(shards, 1)).containsExactly("0", "2", "1");
  }

  private static String findFirstSurvivorZone(
      List<ShardConfig> shards, int shardIndex, String lostZone) {
    return ElectionOrder.sortReplicas(shards, shardIndex).replicas().stream()
        .map(replica -> Objects.requireNonNull(replica.zone()))
        .filter(zone -> !zone.equals(lostZone))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> listIds(List<ShardConfig> shards, int shardIndex) {
    return ElectionOrder.sortReplicas(shards, shardIndex).replicas().stream()
        .map(ReplicaConfig::id)
        .toList();
  }

  private static List<ShardConfig> createShards(Zones zones, int shardCount, int replicaCount) {
    return IntStream.range(0, shardCount)
        .mapToObj(
            shardIndex ->
                new ShardConfig(
                    shardIndex,
                    IntStream.range(0, replicaCount)
                        .map(
                            position ->
                                zones.selectReplicaIndex(shardIndex, position, replicaCount))
                        .mapToObj(index -> createReplica(shardIndex, index, zones))
                        .toList()))
        .toList();
  }

  private static ReplicaConfig createReplica(int shardIndex, int index, Zones zones) {
    var address = new Address("host-" + index, 1);
    return new ReplicaConfig(
        String.valueOf(index),
        shardIndex,
        address,
        address,
        address,
        Path.of("data"),
        zones.selectZone(index));
  }
}
