package dev.pulsecache.transport;

import static dev.pulsecache.transport.RankedQueue.MAX_TURN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RankedQueueTest {
  private final RankedQueue<Integer> queue = new RankedQueue<>();

  private List<Integer> removeElements(int count) {
    return Stream.generate(queue::remove).limit(count).toList();
  }

  @Test
  void ordersByRankAndThenByArrival() {
    List.of(1, 21, 2, 11, 22, 12).forEach(element -> queue.add(element, element / 10));

    assertThat(queue.peek(1)).isEqualTo(11);
    assertThat(removeElements(6)).containsExactly(21, 22, 11, 12, 1, 2);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void givesEachLowerRankItsShareOfTurns() {
    for (int index = 0; index < 3000; index++) {
      queue.add(index % 3, index % 3);
    }

    List<Integer> ranks = removeElements((MAX_TURN_COUNT + 1) * (MAX_TURN_COUNT + 1));

    assertThat(Collections.frequency(ranks, 1)).isEqualTo(MAX_TURN_COUNT);
    assertThat(Collections.frequency(ranks, 0)).isEqualTo(1);
  }

  @Test
  void passesAtMostOneElementOfABacklogBeforeAHigherRank() {
    for (int index = 0; index < 1000; index++) {
      queue.add(0, 0);
    }
    for (int round = 0; round < 100; round++) {
      queue.add(1, 1);

      assertThat(removeElements(2)).contains(1);
    }
  }
}
