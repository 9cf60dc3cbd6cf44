package dev.pulsecache.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterHistoryTest {
  @Test
  void reportsNoFigureBeforeTheSecondScrape() throws IOException {
    try (var cluster = new StubCluster()) {
      cluster
          .addService("gateway")
          .addCounter("request.hits", () -> 1_000_000, "endpoint", "gateway.get");
      var history =
          new ClusterHistory("shop", new ClusterPoller(() -> cluster.processes, cluster.client));

      history.pollCluster();
      assertThat(history.getState("").summary()).isNull();
      assertThat(history.getState("").history()).isEmpty();

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                history.pollCluster();
                return history.getState("").summary() != null;
              });
      assertThat(history.getState("").summary().traffic().rate()).isZero();
    }
  }

  @Test
  void limitsTheScrapesOfOnePoll() throws IOException {
    try (var cluster = new StubCluster()) {
      cluster.addService("gateway");
      var address = cluster.processes.getFirst().adminAddress();
      cluster.stopProcess("gateway-0");
      List<ProcessConfig> processes =
          IntStream.range(0, 2800)
              .<ProcessConfig>mapToObj(
                  index -> new InstanceConfig("a-" + index, "a", address, address, null))
              .toList();
      var poller = new ClusterPoller(() -> processes, cluster.client);

      List<ProcessMonitor> monitors = poller.pollProcesses();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> countUnreachable(monitors) == ClusterPoller.MAX_SCRAPES_PER_POLL);
      for (int index = 1; index < poller.getCycleLength(); index++) {
        poller.pollProcesses();
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> countUnreachable(monitors) == processes.size());
    }
  }

  @Test
  void countsHitsInLatencyQuantiles() {
    Map<String, Double> buckets = Map.of("0.001", 1.0, "0.025", 10.0, "+Inf", 10.0);
    assertThat(Traffic.estimateQuantileMs(buckets, 90, 0.5)).isZero();
    assertThat(Traffic.estimateQuantileMs(buckets, 90, 0.99)).isEqualTo(25);
    assertThat(Traffic.estimateQuantileMs(Map.of(), 0, 0.99)).isNull();
  }

  private static long countUnreachable(List<ProcessMonitor> monitors) {
    return monitors.stream().filter(monitor -> monitor.getReading().isUnreachable()).count();
  }
}
