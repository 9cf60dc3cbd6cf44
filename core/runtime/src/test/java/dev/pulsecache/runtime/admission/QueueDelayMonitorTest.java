package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueueDelayMonitorTest {
  private static final long TIMEOUT_NS = 5_000_000_000L;

  @ParameterizedTest
  @CsvSource({"21, false", "200, true", "1500, true"})
  void shedsNewRequestsWhileIterationsStayLong(long iterationMs, boolean isShedExpected) {
    var monitor = new QueueDelayMonitor(0, TIMEOUT_NS);
    for (int tick = 1; tick <= 10; tick++) {
      monitor.tick(tick * iterationMs * 1_000_000, 0);
    }
    var request =
        new Frame.Request(
            1, RequestKind.READ, new CallKey("leaf.get", new byte[0]), TIMEOUT_NS, null);
    assertThat(monitor.isOverloaded(0) && monitor.isSheddable(request)).isEqualTo(isShedExpected);
    assertThat(monitor.isOverloaded(RequestCriticality.getRank(Criticality.CRITICAL)))
        .isEqualTo(iterationMs > 1200);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "30, false"})
  void reportsQueueingOnlyIfPausesAreFrequent(int ticksPerPause, boolean isQueueingExpected) {
    var monitor = new QueueDelayMonitor(0, TIMEOUT_NS);
    long nowMs = 0;
    for (int tick = 1; tick <= 60; tick++) {
      nowMs += tick % ticksPerPause == 0 ? 120 : 20;
      monitor.tick(nowMs * 1_000_000, 0);
    }

    assertThat(monitor.getStandingDelayNs()).isZero();
    assertThat(monitor.isQueueing()).isEqualTo(isQueueingExpected);
  }
}
