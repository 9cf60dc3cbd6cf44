package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.pulsecache.api.Key;
import dev.pulsecache.store.bulk.PartCountResolver;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.reshard.Reshard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PartitionMapTest {
  @Test
  void initialMapPlacesKeysAsReleasedStoresDo() {
    for (int shardCount : new int[] {1, 3, 100, 1024}) {
      PartitionMap map = PartitionMap.createInitial(shardCount);
      for (int index = -300; index < 300; index++) {
        Key<Long> key = TestApplication.ACCOUNTS.getKey(index, "row");
        assertThat(map.findShardIndex(key.toBytes(), 1))
            .isEqualTo(Math.floorMod(key.getPartitionHash(), shardCount));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1,3", "3,2", "100,101", "7,1"})
  void plannedMovesBalanceTheShardsAndMergeInAnyOrder(int initialCount, int shardCount) {
    PartitionMap initial = PartitionMap.createInitial(initialCount);
    List<PartitionRange> moves = new ArrayList<>();
    PartitionMap map = applyMoves(initial, shardCount, moves);
    double partitionCount = initial.getRanges().getLast().end();

    assertThat(moves.stream().mapToInt(PartitionRange::getPartitionCount).sum() / partitionCount)
        .isCloseTo(
            Math.abs(shardCount - initialCount) / (double) Math.max(shardCount, initialCount),
            within(0.001));
    assertThat(
            map.getRanges().stream()
                .collect(
                    Collectors.toMap(
                        PartitionRange::shardIndex,
                        PartitionRange::getPartitionCount,
                        Integer::sum))
                .values())
        .hasSize(shardCount)
        .allMatch(count -> Math.abs(count - partitionCount / shardCount) < 1);

    map = applyMoves(map, initialCount, moves);
    Collections.shuffle(moves, new Random(1));
    assertThat(initial.mergeRanges(moves)).isEqualTo(map);
  }

  @Test
  void rowsOfOneReleasedShardNeedADeclaredCount() {
    var resolver = new PartCountResolver(PartitionMap.createInitial(1), Map.of(), false);
    resolver.addRow(TestApplication.ACCOUNTS.getKey("a", 1).toBytes(), 0);

    assertThat(resolver.resolveCounts(false)).isEmpty();
    assertThatThrownBy(() -> resolver.resolveCounts(true))
        .hasMessageContaining("accounts: not declared");
  }

  private static PartitionMap applyMoves(
      PartitionMap start, int shardCount, List<PartitionRange> moves) {
    PartitionMap map = start;
    for (PartitionRange move; (move = Reshard.planMove(map, shardCount)) != null; ) {
      moves.add(move);
      map = map.mergeRanges(List.of(move));
    }
    return map;
  }
}
