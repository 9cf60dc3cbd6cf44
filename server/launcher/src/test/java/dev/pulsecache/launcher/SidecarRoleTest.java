package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.sidecar.Sidecar;
import dev.pulsecache.transport.EpollLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SidecarRoleTest {
  @Test
  void entrySidecarServesForASecondOfItsDrain() throws Exception {
    var address = Address.ofLoopback(0);
    var instance = new InstanceConfig("shop-0", "shop", address, address, address);
    var settings = Map.of("application_port", findFreePort(), "proxy_port", findFreePort());
    ClusterConfig config =
        ClusterFile.of(
                Map.of(
                    "store",
                    Map.of("shards", 0),
                    "services",
                    Map.of("shop", Map.of("entry", true, "sidecar", settings))))
            .getConfig();
    try (var loop = new EpollLoop("shop-0");
        var sidecar = new Sidecar(loop, config, instance, NodeOptions.DEFAULT)) {
      long startNs = System.nanoTime();
      new SidecarRole(sidecar).drain().get(60, TimeUnit.SECONDS);
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }
  }

  private static int findFreePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
