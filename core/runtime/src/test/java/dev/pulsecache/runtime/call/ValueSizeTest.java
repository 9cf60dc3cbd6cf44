package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ValueSizeTest {
  record Stock(Map<String, Set<Integer>> shopsByProduct) {}

  static final class Node {
    final List<Node> neighbors = new ArrayList<>();
  }

  @Test
  void countsTheNodesOfNestedCollections() {
    var shops = Set.copyOf(IntStream.range(0, 1000).boxed().toList());

    assertThat(ValueSize.measureBytes(new Stock(Map.of("a", shops)), 4000))
        .isBetween(40_000L, 80_000L);
  }

  @Test
  void countsAPrimitiveArrayAtItsLength() {
    assertThat(ValueSize.measureBytes(new int[1000], 2000)).isBetween(4000L, 4100L);
  }

  @Test
  void countsEachObjectOfACycleOnce() {
    var node = new Node();
    node.neighbors.add(node);

    assertThat(ValueSize.measureBytes(node, 1000)).isLessThan(200);
  }
}
