package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.store.StoreCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicationFaultTest extends SidecarTestBase {
  private static final int REQUEST_COUNT = 20;
  private static final String VALID_HEAD =
      "HTTP/1.1 200 OK\r\nPulse-Cacheable: 1\r\nContent-Length: 2\r\n\r\n";

  private final AtomicInteger writeCount = new AtomicInteger();

  @Test
  void requestsFailOverWhileApplicationsAreDown() throws Exception {
    List<InstanceConfig> instances =
        List.of(
            TestSidecar.createInstance(0),
            TestSidecar.createInstance(1),
            TestSidecar.createInstance(2));
    try (var first = new TestSidecar(store, Map.of(), 0, instances);
        var second = new TestSidecar(store, Map.of(), 1, instances);
        var healthy = new TestSidecar(store, Map.of(), 2, instances)) {
      addCountingRoute(healthy, "healthy");
      first.application.stop(0);
      second.application.stop(0);
      assertAllRequestsSucceed(first);
      first.waitForReadiness(false);
      healthy.waitForReadiness(true);

      first.restartApplication();
      addCountingRoute(first, "restarted");
      first.waitForReadiness(true);
      assertThat(first.fetchUntilHit("/constant/0")).isEqualTo("restarted");
    }
  }

  @Test
  void requestsFailOverWhileAnApplicationIsPaused() throws Exception {
    List<InstanceConfig> instances =
        List.of(TestSidecar.createInstance(0), TestSidecar.createInstance(1));
    // The kernel completes connections to a socket whose process accepts none.
    try (var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var paused =
            new TestSidecar(
                store, Map.of("application_port", socket.getLocalPort()), 0, instances);
        var healthy = new TestSidecar(store, Map.of(), 1, instances)) {
      addCountingRoute(healthy, "healthy");
      paused.waitForReadiness(true); // A gateway is also unready while it starts.
      var firstRead = new FutureTask<>(() -> paused.sendInbound("GET /unlisted"));
      Thread.startVirtualThread(firstRead);
      paused.waitForReadiness(false);
      assertAllRequestsSucceed(paused);

      serveRawResponses(socket, "");
      assertThat(firstRead.get().body()).isEqualTo("ok");
      paused.waitForReadiness(true);
    }
  }

  @Test
  void readFailsOverIfAnExitingApplicationAcceptsItsRetry() throws Exception {
    List<InstanceConfig> instances =
        List.of(TestSidecar.createInstance(0), TestSidecar.createInstance(1));
    var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    try (socket;
        var exiting =
            new TestSidecar(
                store, Map.of("application_port", socket.getLocalPort()), 0, instances);
        var healthy = new TestSidecar(store, Map.of(), 1, instances)) {
      addCountingRoute(healthy, "healthy");
      var read = new FutureTask<>(() -> exiting.sendInbound("GET /unlisted"));
      Thread.startVirtualThread(read);
      socket.accept().close();
      try (var _ = socket.accept()) {
        socket.close();
      }
      assertThat(read.get().body()).isEqualTo("healthy");
    }
  }

  static Stream<Arguments> listFaultyResponses() {
    return Stream.of(
        Arguments.of("not HTTP\r\n\r\n", 502),
        Arguments.of("HTTP/1.1 200 OK\r\nContent-Length: x\r\n\r\n", 502),
        Arguments.of("HTTP/1.1 200 OK\r\nNoColon\r\n\r\n", 502),
        Arguments.of("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n", 502),
        Arguments.of("HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\n\r\n", 502),
        Arguments.of("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n", 502),
        Arguments.of(VALID_HEAD + "longer than declared", 200),
        Arguments.of(VALID_HEAD + "no" + VALID_HEAD + "n", 200),
        Arguments.of(
            "HTTP/1.1 204 No Content\r\nPulse-Cacheable: 1\r\nContent-Length: 2\r\n\r\nno", 204));
  }

  @ParameterizedTest
  @MethodSource("listFaultyResponses")
  void faultyResponseAffectsOnlyItsOwnRoute(String faultyResponse, int expectedStatusCode)
      throws Exception {
    try (var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var sidecar = new TestSidecar(store, Map.of("application_port", socket.getLocalPort()))) {
      serveRawResponses(socket, faultyResponse);
      for (String method : List.of("GET", "POST", "GET")) {
        var response = sidecar.sendInbound("GET /constant/faulty");
        assertThat(response.statusCode()).isEqualTo(expectedStatusCode);
        assertThat(getCacheStatus(response)).endsWith("detail=error");
        assertThat(sidecar.sendInbound(method + " /other").body()).isEqualTo("ok");
      }
    }
  }

  /** The server writes the surplus bytes only when the next request has arrived. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateSurplusBytesAreNotCachedAsTheNextResponse(boolean echoesContext) throws Exception {
    try (var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var sidecar = new TestSidecar(store, Map.of("application_port", socket.getLocalPort()))) {
      serveRawResponses(
          socket,
          heads -> {
            if (heads.size() > 1 && heads.getFirst().contains("/surplus")) {
              return VALID_HEAD + "no";
            }
            String echo = heads.getLast().replaceFirst("(?s).*(\r\nPulse-Context: \\S+).*", "$1");
            return VALID_HEAD.replace("OK", echoesContext ? "OK" + echo : "OK") + "ok";
          });

      assertThat(sidecar.sendInbound("GET /surplus").body()).isEqualTo("ok");

      assertThat(sidecar.fetchUntilHit("/constant/next")).isEqualTo("ok");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST"})
  void lateSurplusResponseReachesNoClient(String method) throws Exception {
    try (var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var sidecar = new TestSidecar(store, Map.of("application_port", socket.getLocalPort()))) {
      // Every request of a connection gets the response to its first.
      serveRawResponses(
          socket,
          heads -> {
            String echo = heads.getFirst().replaceFirst("(?s).*(\r\nPulse-Context: \\S+).*", "$1");
            return VALID_HEAD.replace("OK", "OK" + echo)
                + (heads.getFirst().contains("/surplus") ? "no" : "ok");
          });
      assertThat(sidecar.sendInbound("GET /surplus").body()).isEqualTo("no");
      assertThat(sidecar.sendInbound(method + " /next").body()).isEqualTo("ok");
    }
  }

  @Test
  void getThroughTheWriteEndpointIsNotRepeated() {
    shop.addRoute(
        "/increment",
        _ -> {
          writeCount.incrementAndGet();
          throw new IllegalStateException("closes the connection");
        });
    var request =
        HttpMessage.createRequest(
            "GET", "/increment", Map.of("Host", "shop").entrySet(), new byte[0]);
    assertThatThrownBy(
            () ->
                shop.sidecar
                    .getNode()
                    .createDetachedContext()
                    .call(HttpService.of("shop").writeEndpoint(), request))
        .isInstanceOf(ServiceException.class);
    assertThat(writeCount).hasValue(1);
  }

  @Test
  void deliversAResponseThatPrecedesTheEndOfTheRequest() throws Exception {
    try (var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var sidecar = new TestSidecar(store, Map.of("application_port", socket.getLocalPort()))) {
      String body = "x".repeat(4_000_000);
      for (int index = 0; index < 3 * REQUEST_COUNT; index++) {
        var write =
            new FutureTask<>(() -> sidecar.sendRequest(sidecar.httpAddress, "POST /upload", body));
        Thread.startVirtualThread(write);
        refuseNextPost(socket);
        assertThat(write.get().statusCode()).isEqualTo(401);
      }
    }
  }

  /** Reads one byte of each request, which tells a POST from the sidecar's ping. */
  private static void refuseNextPost(ServerSocket server) throws IOException {
    for (boolean isPost = false; !isPost; ) {
      try (Socket connection = server.accept()) {
        isPost = connection.getInputStream().read() == 'P';
        connection
            .getOutputStream()
            .write("HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n".getBytes(ISO_8859_1));
      }
    }
  }

  @Test
  void reusesConnectionsWhoseResponsesEchoTheContext() {
    Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
    shop.addRoute(
        "/",
        exchange -> {
          exchange.getResponseHeaders().set("Pulse-Context", TestSidecar.getToken(exchange));
          sendResponse(
              exchange,
              200,
              clientPorts.add(exchange.getRemoteAddress().getPort()) ? "new" : "reused");
        });
    var pathIndex = new AtomicInteger();

    await()
        .atMost(StoreCluster.TIMEOUT)
        .until(
            () -> shop.fetchUntilHit("/constant/" + pathIndex.incrementAndGet()), "reused"::equals);
  }

  private void addCountingRoute(TestSidecar sidecar, String body) {
    sidecar.addRoute(
        "/",
        exchange -> {
          if (exchange.getRequestMethod().equals("POST")) {
            writeCount.incrementAndGet();
          }
          sendResponse(exchange, 200, body);
        });
  }

  /** Sends reads and writes as a client of {@code sidecar}, and as a caller of its service. */
  private void assertAllRequestsSucceed(TestSidecar sidecar) throws IOException {
    for (int index = 0; index < REQUEST_COUNT; index++) {
      for (String method : List.of("GET", "POST")) {
        assertThat(sidecar.sendInbound(method + " /constant/" + index).body()).isEqualTo("healthy");
        assertThat(
                sidecar.sendOutbound(method + " /http://shop/constant/" + index, "", "none").body())
            .isEqualTo("healthy");
      }
    }
    assertThat(writeCount).hasValue(2 * REQUEST_COUNT);
  }

  private static void serveRawResponses(ServerSocket server, String faultyResponse) {
    serveRawResponses(
        server, heads -> heads.getLast().contains("faulty") ? faultyResponse : VALID_HEAD + "ok");
  }

  /** {@code responder} takes the heads of a connection's requests so far. */
  private static void serveRawResponses(
      ServerSocket server, Function<List<String>, String> responder) {
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              while (true) {
                Socket socket = server.accept();
                Thread.startVirtualThread(
                    new FutureTask<>(() -> serveConnection(socket, responder)));
              }
            }));
  }

  private static Void serveConnection(Socket socket, Function<List<String>, String> responder)
      throws IOException {
    try (socket) {
      var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      List<String> heads = new ArrayList<>();
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        heads.add(
            reader
                .lines()
                .takeWhile(header -> !header.isEmpty())
                .collect(Collectors.joining("\r\n", line + "\r\n", "")));
        socket.getOutputStream().write(responder.apply(heads).getBytes(ISO_8859_1));
      }
    }
    return null;
  }
}
