package dev.pulsecache.launcher;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.sidecar.Sidecar;
import dev.pulsecache.transport.EpollLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SidecarRoleTest {
  private final int applicationPort = PortAllocator.allocateAddress().port();
  private final int httpPort = PortAllocator.allocateAddress().port();

  @AutoClose private final EpollLoop loop = new EpollLoop("shop-0");

  SidecarRoleTest() throws IOException {}

  @Test
  void entrySidecarServesForASecondOfItsDrain() throws Exception {
    try (var sidecar = startSidecar()) {
      long startNs = System.nanoTime();
      new SidecarRole(sidecar).drain().get(60, TimeUnit.SECONDS);
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }
  }

  @Test
  void entrySidecarAcceptsConnectionsWhileRequestsKeepArriving() throws Exception {
    try (var sidecar = startSidecar()) {
      sendRequest();
      long endNs = System.nanoTime() + Duration.ofSeconds(3).toNanos();
      var drained = new SidecarRole(sidecar).drain();
      while (System.nanoTime() < endNs) {
        sendRequest();
        Thread.sleep(20);
      }
      drained.get(60, TimeUnit.SECONDS);
    }
  }

  @Test
  void drainOutlastsAnApplicationThatHasClosedItsListener() throws Exception {
    var application = new ServerSocket(applicationPort, 1, InetAddress.getLoopbackAddress());
    try (var sidecar = startSidecar()) {
      long startNs = System.nanoTime();
      application.close();
      new SidecarRole(sidecar).drain().get(60, TimeUnit.SECONDS);
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(5));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A second without a request counts as the removal from the load balancer",
      withExceptions = AssertionError.class)
  void drainOutlastsTenSecondsBetweenTwoRequestsOfALoadBalancer() throws Exception {
    try (var sidecar = startSidecar()) {
      sendRequest();

      assertNotDoneWithin10Seconds(DrainDelays.awaitDeregistration(sidecar.getNode()));
    }
  }

  @Test
  @ExpectedToFail(
      value = "An application that keeps its listener does not count as shutting down",
      withExceptions = AssertionError.class)
  void drainOutlastsAnApplicationThatListensForTenMoreSeconds() throws Exception {
    try (var _ = new ServerSocket(applicationPort, 1, InetAddress.getLoopbackAddress());
        var sidecar = startSidecar()) {
      assertNotDoneWithin10Seconds(DrainDelays.awaitApplication(sidecar, sidecar.drain()));
    }
  }

  private static void assertNotDoneWithin10Seconds(CompletableFuture<?> delay) {
    assertThat(delay)
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableOfType(TimeoutException.class);
  }

  private Sidecar startSidecar() throws IOException {
    var address = Address.ofLoopback(0);
    var instance =
        new InstanceConfig("shop-0", "shop", address, address, Address.ofLoopback(httpPort));
    var settings =
        Map.of(
            "application_port",
            applicationPort,
            "proxy_port",
            PortAllocator.allocateAddress().port());
    ClusterConfig config =
        ClusterFile.of(
                Map.of(
                    "store",
                    Map.of("shards", 0),
                    "services",
                    Map.of("shop", Map.of("entry", true, "sidecar", settings))))
            .getConfig();
    return new Sidecar(loop, config, instance, NodeOptions.DEFAULT);
  }

  private void sendRequest() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), httpPort)) {
      socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
      assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
    }
  }
}
