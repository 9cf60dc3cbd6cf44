package dev.pulsecache.store.read;

import static dev.pulsecache.store.read.ReadQueue.MAX_DELAY_NS;
import static dev.pulsecache.store.read.ReadQueue.TIME_SLICE_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.ManualClock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadQueueTest {
  private final ManualClock clock = new ManualClock(0);
  private final ReadQueue queue = new ReadQueue(clock);
  private final List<String> evaluatedKeys = new ArrayList<>();
  private final List<String> shedKeys = new ArrayList<>();

  @Test
  void evaluatesReadsInOrderForOneTimeSlice() {
    addReads("a", "b", "c");

    assertThat(queue.runTimeSlice(true)).isTrue();
    assertThat(evaluatedKeys).containsExactly("a", "b");
    assertThat(queue.getDelayNs(clock.nowNs)).isEqualTo(TIME_SLICE_NS);

    assertThat(queue.runTimeSlice(true)).isFalse();
    assertThat(evaluatedKeys).containsExactly("a", "b", "c");
    assertThat(queue.getDelayNs(clock.nowNs)).isZero();
  }

  @Test
  void timeSliceGrowsWithTheOtherWorkOfTheLoop() {
    addReads("a", "b", "c", "d", "e");
    clock.nowNs += 4 * TIME_SLICE_NS;

    assertThat(queue.runTimeSlice(true)).isTrue();

    assertThat(evaluatedKeys).containsExactly("a", "b", "c", "d");
  }

  @Test
  void shedsOnlyOverdueReads() {
    addReads("a", "b", "c");
    clock.nowNs += MAX_DELAY_NS + 1;
    addReads("d");

    assertThat(queue.runTimeSlice(true)).isFalse();

    assertThat(shedKeys).containsExactly("a", "b", "c");
    assertThat(evaluatedKeys).containsExactly("d");
  }

  @Test
  void shedsNothingAfterAPause() {
    addReads("a");
    clock.nowNs += MAX_DELAY_NS + 1;

    assertThat(queue.runTimeSlice(false)).isFalse();

    assertThat(evaluatedKeys).containsExactly("a");
  }

  /** Adds reads that each take half a time slice. */
  private void addReads(String... keys) {
    for (String key : keys) {
      queue.addRead(
          new ReadQueue.Read() {
            @Override
            public void evaluateRead() {
              clock.nowNs += TIME_SLICE_NS / 2;
              evaluatedKeys.add(key);
            }

            @Override
            public void shedRead() {
              shedKeys.add(key);
            }
          });
    }
  }
}
