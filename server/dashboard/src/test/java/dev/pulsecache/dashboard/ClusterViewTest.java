package dev.pulsecache.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.runtime.Meters;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ClusterViewTest {
  @Test
  void countsAuthenticatedRequestOnce() throws IOException {
    try (var cluster = new StubCluster()) {
      Meters meters = cluster.addService("gateway");
      meters.addCounter(
          "request.hits", new AtomicLong()::incrementAndGet, "endpoint", "gateway._authenticate");
      meters.addCounter(
          "request.misses",
          new AtomicLong()::incrementAndGet,
          "endpoint",
          "gateway.get",
          "status",
          "ok");
      var history =
          new ClusterHistory("shop", new ClusterPoller(() -> cluster.processes, cluster.client));

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                history.pollCluster();
                return history.getState("").summary() != null;
              });

      assertThat(history.getState("").summary().traffic().hitShare()).isZero();
    }
  }
}
