package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.Caller;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/** The sidecar's memory does not grow with its input. */
class MemoryLimitTest extends SidecarTestBase {
  private static final int BODY_BYTES = 7_000_000;
  private static final int RESPONSE_COUNT =
      (int) (Runtime.getRuntime().maxMemory() / 3 / BODY_BYTES);

  private final AtomicInteger writtenCount = new AtomicInteger();
  private final CompletableFuture<Void> lastBytePermit = new CompletableFuture<>();

  @Test
  void retainsALimitedNumberOfUnknownEndpoints() throws Exception {
    for (int index = 0; index < 1500; index++) {
      shop.sendOutbound("GET /http://calculator/unknown_" + index, "", "none");
    }
    shop.addRoute(
        "/cached/price",
        exchange -> {
          shop.sendOutbound("GET /store/price?key=[1]", "", getToken(exchange));
          sendResponse(exchange, 200, "3");
        });
    shop.addRelay("/cached/total", "GET /http://calculator/get_total?count=2");

    assertThat(shop.fetchUntilHit("/cached/total")).endsWith("6\"");
    var caller =
        (Caller)
            ReflectionSupport.tryToReadFieldValue(
                    ServiceNode.class.getDeclaredField("caller"), shop.sidecar.getNode())
                .get();
    assertThat(caller.getCallees()).hasSizeLessThan(1100);
    assertThat(caller.findCallee("calculator.get_total")).isNotNull();
  }

  @Test
  void delaysLargeResponsesOfTheApplication() throws Exception {
    addLargeRoute();
    shop.waitForReadiness(true);
    List<Integer> statusCodes =
        sendLargeRequests(
            shop.httpAddress.port(),
            "POST /large",
            () ->
                await("some responses stay unread")
                    .during(Duration.ofSeconds(5))
                    .until(() -> writtenCount.get() < RESPONSE_COUNT));
    assertThat(statusCodes).contains(200).isSubsetOf(200, 504);
  }

  @Test
  void stalledResponseDoesNotBlockOthersAtTheLimit() throws Exception {
    addLargeRoute();
    var stallEnd = new CompletableFuture<Void>();
    var stallStart = new CompletableFuture<Void>();
    shop.addRoute(
        "/stalled",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(new byte[100_000]);
            exchange.getResponseBody().flush();
            stallStart.complete(null);
            stallEnd.join();
          }
        });
    shop.waitForReadiness(true);
    Thread.startVirtualThread(new FutureTask<>(() -> shop.sendInbound("POST /stalled")));
    stallStart.join();
    long startNs = System.nanoTime();
    try {
      var _ =
          sendLargeRequests(
              shop.httpAddress.port(),
              "POST /large",
              () -> await().pollDelay(Duration.ofSeconds(2)).until(() -> true));
      assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofSeconds(45));
    } finally {
      stallEnd.complete(null);
    }
  }

  @Test
  void refusesLargeResponsesOfOutsideHostsAtTheLimit() throws Exception {
    addLargeRoute();
    String request = "GET /http://127.0.0.1:" + shop.application.getAddress().getPort() + "/large";
    List<Integer> statusCodes =
        sendLargeRequests(
            shop.proxyAddress.port(),
            request,
            () ->
                await()
                    .atMost(Duration.ofSeconds(60))
                    .until(() -> writtenCount.get() == RESPONSE_COUNT));
    assertThat(statusCodes).contains(502);
    assertThat(shop.sendOutbound(request, "", "none").body()).hasSize(BODY_BYTES + 1);
  }

  @Test
  void scanReturnsRowsWithoutDecodingThem() throws Exception {
    String value = "[".repeat(499) + "]".repeat(499);
    shop.sendOutbound("PUT /store/nested?key=[1]", value, "none");
    assertThat(shop.sendOutbound("GET /store/nested?prefix=[]", "", "none").body())
        .isEqualTo("[{\"key\":[1],\"value\":" + value + "}]");
  }

  private void addLargeRoute() {
    byte[] chunk = new byte[10_000];
    shop.addRoute(
        "/large",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, BODY_BYTES + 1);
            try {
              for (int index = 0; index < BODY_BYTES / chunk.length; index++) {
                exchange.getResponseBody().write(chunk);
              }
            } finally {
              writtenCount.incrementAndGet();
            }
            lastBytePermit.join();
            exchange.getResponseBody().write(0);
          }
        });
  }

  /** Runs {@code check} while each response lacks its last byte, and returns the status codes. */
  private List<Integer> sendLargeRequests(int port, String request, Runnable check)
      throws Exception {
    List<Future<Integer>> futures = new ArrayList<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int index = 0; index < RESPONSE_COUNT; index++) {
          futures.add(executor.submit(() -> fetchStatusCode(port, request)));
        }
        check.run();
      } finally {
        lastBytePermit.complete(null);
      }
    }
    return futures.stream().map(Future::resultNow).toList();
  }

  private static int fetchStatusCode(int port, String request) throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String head = request + " HTTP/1.1\r\nHost: localhost\r\nPulse-Context: none\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
      String statusLine =
          new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
      return Integer.parseInt(statusLine.substring(9));
    }
  }
}
