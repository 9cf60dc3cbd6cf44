package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransitMonitorTest {
  private final TransitMonitor monitor = new TransitMonitor();
  private final List<TransitMonitor.LinkTransit> links =
      IntStream.rangeClosed(1, 4).mapToObj(_ -> monitor.new LinkTransit()).toList();
  private long nowNs;

  @BeforeEach
  void recordUsualTransit() {
    recordCalls(1000, 2, 2, 2, 2);
  }

  @Test
  void detectsAQueueThatDoesNotGrowUntilItDrains() {
    recordCalls(100, 2, 150, 150, 150);
    assertThat(monitor.isCongested(nowNs)).isTrue();
    recordCalls(2000, 2, 150, 150, 150);
    assertThat(monitor.isCongested(nowNs)).isTrue();
    recordCalls(100, 2, 2, 2, 2);
    assertThat(monitor.isCongested(nowNs)).isFalse();
  }

  @Test
  void ignoresOneSlowLink() {
    recordCalls(1000, 2, 2, 2, 500);
    assertThat(monitor.isCongested(nowNs)).isFalse();
  }

  @Test
  void ignoresLatencyOfTheOwnHost() {
    recordCalls(300, 200, 210, 220, 205);
    assertThat(monitor.isCongested(nowNs)).isFalse();
  }

  @Test
  void learnsLatencyThatOutlastsAnyQueue() {
    recordCalls(6100, 2, 150, 150, 150);
    assertThat(monitor.isCongested(nowNs)).isFalse();
  }

  private void recordCalls(int durationMs, long... transitMsByLink) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      nowNs += 10_000_000;
      for (int index = 0; index < links.size(); index++) {
        links.get(index).recordTransit(transitMsByLink[index] * 1_000_000, nowNs);
      }
    }
  }
}
