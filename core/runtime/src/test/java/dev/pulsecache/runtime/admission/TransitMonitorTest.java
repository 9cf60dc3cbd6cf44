package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransitMonitorTest {
  private static final Address OWN_ADDRESS = Address.ofLoopback(99);

  private final TransitMonitor monitor = new TransitMonitor();
  private final List<TransitMonitor.LinkTransit> links =
      IntStream.rangeClosed(1, 4)
          .mapToObj(port -> monitor.new LinkTransit(Address.ofLoopback(port)))
          .toList();
  private long nowNs;

  @BeforeEach
  void recordUsualTransit() {
    monitor.setOwnAddress(OWN_ADDRESS);
    recordCalls(1000, 2, 2, 2, 2);
  }

  @Test
  void detectsAQueueThatDoesNotGrowUntilItDrains() {
    recordCalls(100, 2, 150, 150, 150);
    assertThat(monitor.isCongested(nowNs)).isTrue();
    recordCalls(2000, 2, 150, 150, 150);
    assertThat(monitor.isCongested(nowNs)).isTrue();
    assertThat(monitor.getCongestionSource())
        .isEqualTo(CongestionSource.computeHostId(OWN_ADDRESS));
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
