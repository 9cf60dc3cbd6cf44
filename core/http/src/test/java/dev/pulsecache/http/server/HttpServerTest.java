package dev.pulsecache.http.server;

import static dev.pulsecache.http.server.RawHttpClient.fetchResponse;
import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(120)
class HttpServerTest {
  private static final String LARGE_TEXT = "0123456".repeat(500_000);
  private static final ResponseHead OK = ResponseHead.of(200, "text/plain");

  @AutoClose private final IoLoop loop = new EpollLoop("http-test");
  private final BlockingQueue<HttpExchange> deferredExchanges = new LinkedBlockingQueue<>();
  private final HttpServer server = startServer(Duration.ofMinutes(2));
  @AutoClose private final RawHttpClient client = new RawHttpClient(server.getAddress());

  HttpServerTest() throws IOException {}

  @Test
  void answersConcurrentPipelinedReadsInRequestOrder() throws Exception {
    client.sendText(
        formatRequest("GET /deferred/1")
            + formatRequest("GET /deferred/2")
            + formatRequest("GET /3"));
    HttpExchange first = deferredExchanges.take();
    sendEcho(deferredExchanges.take());
    sendEcho(first);
    assertNextBodies("/deferred/1", "/deferred/2", "/3");
  }

  @Test
  void measuresWholeIntervalOnNewLoopsBeforeNextDecision() throws Exception {
    var decisionTimesNs = new LinkedBlockingQueue<Long>();
    server.setLoopPolicy(
        (_, _, _) -> {
          decisionTimesNs.add(System.nanoTime());
          return 1;
        });

    long changeNs = decisionTimesNs.take();
    assertThat(decisionTimesNs.take() - changeNs)
        .isGreaterThanOrEqualTo(2 * ConnectionGroup.TIMER_INTERVAL_MS * 1_000_000);
  }

  @Test
  void keepsConnectionsWorkingWhileTheyMoveBetweenLoops() throws Exception {
    var intervalCount = new AtomicInteger();
    server.setLoopPolicy((_, _, _) -> intervalCount.incrementAndGet() % 3);
    Set<String> threadNames = new HashSet<>();
    try (var other = new RawHttpClient(server.getAddress())) {
      while (threadNames.size() < 3 || intervalCount.get() < 7) {
        for (RawHttpClient sender : List.of(client, other)) {
          sender.sendText(formatRequest("GET /deferred/1") + formatRequest("POST /2"));
          HttpExchange exchange = deferredExchanges.take();
          var threadName = new CompletableFuture<String>();
          exchange.runOnLoop(
              () -> {
                threadName.complete(Thread.currentThread().getName());
                exchange.sendResponse(OK, new byte[0]);
              });
          threadNames.add(threadName.join());
          assertThat(sender.readResponse().body()).isEmpty();
          assertThat(sender.readResponse().body()).isEqualTo("/2");
        }
      }
    }
    client.close();
    server.drain().join();
  }

  @Test
  void runsPipelinedReadsOneByOneOnceTheBudgetIsUsed() throws Exception {
    client.sendText(formatRequest("GET /deferred/1") + formatRequest("GET /deferred/2"));
    HttpExchange first = deferredExchanges.take();
    HttpExchange second = deferredExchanges.take();
    for (int byteCount = 1 << 30; byteCount > 0; byteCount /= 2) {
      while (server.getPipelineBudget().tryReserve(byteCount, HttpLimits.MAX_PIPELINED_BYTES)) {}
    }
    client.sendText(formatRequest("GET /deferred/3"));
    second.runOnLoop(() -> second.sendResponse(OK, new byte[100_000]));
    assertThat(deferredExchanges.poll(50, TimeUnit.MILLISECONDS)).isNull();

    sendEcho(first);
    sendEcho(deferredExchanges.take());
    sendEcho(deferredExchanges.take());

    assertNextBodies("/deferred/1", "/deferred/2", "/deferred/3");
  }

  @Test
  void runsAPipelinedWriteAlone() throws Exception {
    client.sendText(
        formatRequest("GET /deferred/1")
            + formatRequest("POST /deferred/2")
            + formatRequest("GET /deferred/3"));
    for (int i = 1; i <= 3; i++) {
      HttpExchange exchange = deferredExchanges.take();
      assertThat(deferredExchanges.poll(50, TimeUnit.MILLISECONDS)).isNull();
      sendEcho(exchange);
      assertNextBodies("/deferred/" + i);
    }
  }

  @Test
  void answersADeepPipelineWithLargeBodiesAfterAHalfClose() throws Exception {
    for (int i = 0; i < 1000; i++) {
      client.sendText(formatRequest(i % 100 == 99 ? "GET /large" : "GET /" + i));
    }
    client.shutdownOutput();
    for (int i = 0; i < 1000; i++) {
      assertNextBodies(i % 100 == 99 ? LARGE_TEXT : "/" + i);
    }
    assertThat(client.isAtEndOfStream()).isTrue();
  }

  @Test
  void neverExecutesATruncatedRequest() throws Exception {
    client.sendText(formatRequest("POST /deferred", "Content-Length: 10") + "12345");
    client.shutdownOutput();
    assertThat(client.isAtEndOfStream()).isTrue();
    assertThat(deferredExchanges).isEmpty();
  }

  @Test
  void supportsContinueChunkedBodiesHeadAndHttp10() throws Exception {
    client.sendText(formatRequest("POST /", "Expect: 100-continue", "Transfer-Encoding: chunked"));
    assertThat(client.readResponse().getStatusCode()).isEqualTo(100);
    client.sendText("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n" + formatRequest("HEAD /head"));
    assertNextBodies("/abc");
    assertThat(client.readHead()).contains("Content-Length: 5", "Date: ");
    client.sendText("GET /1 HTTP/1.0\r\nConnection: keep-alive\r\n\r\nGET /2 HTTP/1.0\r\n\r\n");
    assertThat(client.readResponse().head())
        .startsWith("HTTP/1.1 200")
        .contains("Connection: keep-alive");
    assertThat(client.readResponse().head()).contains("Connection: close");
    assertThat(client.isAtEndOfStream()).isTrue();
  }

  static List<Arguments> createInvalidRequests() {
    return List.of(
        Arguments.of(400, "not http\r\n\r\n"),
        Arguments.of(400, formatRequest("POST /", "Content-Length: 1", "Content-Length: 2")),
        Arguments.of(
            400, formatRequest("POST /", "Content-Length: 1", "Transfer-Encoding: chunked")),
        Arguments.of(400, formatRequest("POST /", "Transfer-Encoding: chunked") + "zz\r\n"),
        Arguments.of(501, formatRequest("POST /", "Transfer-Encoding: gzip, chunked")),
        Arguments.of(413, formatRequest("POST /", "Content-Length: 3500000") + LARGE_TEXT),
        Arguments.of(
            413, formatRequest("POST /", "Transfer-Encoding: chunked") + "1\r\na\r\n".repeat(1001)),
        Arguments.of(414, formatRequest("GET /" + "a".repeat(20_000))),
        Arguments.of(431, formatRequest("GET /", "Cookie: " + "a".repeat(20_000))),
        Arguments.of(431, formatRequest("GET /", "a: b\r\n".repeat(200) + "a: b")));
  }

  @ParameterizedTest(name = "{index}: {0}")
  @MethodSource("createInvalidRequests")
  void answersInvalidRequestWithAProblemAndKeepsServing(int expectedStatusCode, String request)
      throws Exception {
    client.sendText(formatRequest("GET /before") + request + formatRequest("GET /after"));
    assertNextBodies("/before");
    var response = client.readResponse();
    assertThat(response.getStatusCode()).isEqualTo(expectedStatusCode);
    assertThat(response.head()).contains("application/problem+json", "Connection: close");
    assertThat(client.isAtEndOfStream()).isTrue();
    assertThat(fetchResponse(server.getAddress(), formatRequest("GET /next")).body())
        .isEqualTo("/next");
  }

  @Test
  void refusesBodiesAboveTheTotalLimitUntilMemoryIsReleased() throws Exception {
    String headersAndBody = " HTTP/1.1\r\nContent-Length: 1000\r\n\r\n" + "a".repeat(1000);
    client.sendText("POST /deferred" + headersAndBody);
    HttpExchange exchange = deferredExchanges.take();
    assertThat(fetchResponse(server.getAddress(), "POST /" + headersAndBody).head())
        .contains("503", "Retry-After: 1");
    sendEcho(exchange);
    client.readResponse();
    client.sendText(("POST /" + headersAndBody).substring(0, 1000));
    client.shutdownOutput();
    assertThat(client.isAtEndOfStream()).isTrue();
    assertThat(fetchResponse(server.getAddress(), "POST /" + headersAndBody).getStatusCode())
        .isEqualTo(200);
  }

  @Test
  void closesAnIdleConnectionButNotOneThatAwaitsItsHandler() throws Exception {
    try (HttpServer timedServer = startServer(Duration.ofSeconds(2));
        var waitingClient = new RawHttpClient(timedServer.getAddress());
        var idleClient = new RawHttpClient(timedServer.getAddress())) {
      waitingClient.sendText(formatRequest("GET /deferred"));
      idleClient.sendText("GET /incomplete");
      assertThat(idleClient.isAtEndOfStream()).isTrue();
      sendEcho(deferredExchanges.take());
      assertThat(waitingClient.readResponse().body()).isEqualTo("/deferred");
    }
  }

  @Test
  void drainCompletesRunningRequestsAndClosesIdleConnections() throws Exception {
    try (var idleClient = new RawHttpClient(server.getAddress())) {
      idleClient.sendText(formatRequest("GET /"));
      idleClient.readResponse();
      client.sendText(formatRequest("POST /deferred"));
      HttpExchange exchange = deferredExchanges.take();
      var drained = server.drain();
      assertThat(idleClient.isAtEndOfStream()).isTrue();
      assertThat(drained).isNotDone();
      sendEcho(exchange);
      assertThat(client.readResponse().head()).contains("200 OK", "Connection: close");
      await().atMost(Duration.ofSeconds(60)).until(drained::isDone);
    }
  }

  @Test
  void drainAnswersAConnectionInTheAcceptQueue() throws Exception {
    var isSent = new CompletableFuture<Boolean>();
    var isLoopBlocked = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          var _ = server.drain();
          isLoopBlocked.complete(true);
          isSent.join();
        });
    isLoopBlocked.join();
    try (var queuedClient = new RawHttpClient(server.getAddress())) {
      queuedClient.sendText(formatRequest("GET /queued"));
      isSent.complete(true);

      assertThat(queuedClient.readResponse().body()).isEqualTo("/queued");
    } finally {
      isSent.complete(false);
    }
  }

  @Test
  void drainGivesALongIdleConnectionAFullTimeout() throws Exception {
    client.sendText(formatRequest("GET /"));
    client.readResponse();
    Thread.sleep(750);
    long startNs = System.nanoTime();

    var _ = server.drain();

    assertThat(client.isAtEndOfStream()).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - startNs))
        .isGreaterThanOrEqualTo(Duration.ofMillis(500));
  }

  @Test
  void drainKeepsAPoolOpenWhileItsClientUsesOneConnectionAfterAnother() throws Exception {
    List<RawHttpClient> pool = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      pool.add(new RawHttpClient(server.getAddress()));
    }
    var _ = server.drain();

    for (RawHttpClient pooledClient : pool) {
      try (pooledClient) {
        pooledClient.sendText(formatRequest("GET /pooled"));
        assertThat(pooledClient.readResponse().body()).isEqualTo("/pooled");
      }
      Thread.sleep(150);
    }
  }

  @Test
  void drainAnswersAnUploadButEndsStalledAndPipeliningClients() throws Exception {
    try (var stalledClient = new RawHttpClient(server.getAddress());
        var pipeliningClient = new RawHttpClient(server.getAddress());
        var idleClient = new RawHttpClient(server.getAddress())) {
      stalledClient.sendText(formatRequest("GET /large").repeat(8));
      String write = formatRequest("POST /deferred");
      pipeliningClient.sendText(write.repeat(4));
      client.sendText(formatRequest("POST /", "Expect: 100-continue", "Content-Length: 2"));
      client.readResponse();

      var drained = server.drain();

      assertThat(idleClient.isAtEndOfStream()).isTrue();
      client.sendText("ab");
      assertNextBodies("/ab");
      await()
          .atMost(Duration.ofSeconds(25))
          .until(
              () -> {
                pipeliningClient.sendText(write);
                sendEcho(deferredExchanges.take());
                return pipeliningClient.readResponse().head().contains("Connection: close");
              });
      pipeliningClient.shutdownOutput();
      await().atMost(Duration.ofSeconds(15)).until(drained::isDone);
      assertThat(deferredExchanges).isEmpty();
    }
  }

  private HttpServer startServer(Duration idleTimeout) throws IOException {
    return new HttpServer(
        loop,
        ChannelFactory.LOOPBACK,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        new HttpLimits(1000, 1500, 10, idleTimeout),
        exchange -> {
          String target = exchange.getRequest().uri();
          if (target.startsWith("/deferred")) {
            deferredExchanges.add(exchange);
          } else if (target.equals("/large")) {
            exchange.sendResponse(OK, LARGE_TEXT.getBytes(UTF_8));
          } else {
            sendEcho(exchange);
          }
        });
  }

  private void sendEcho(HttpExchange exchange) {
    String text = exchange.getRequest().uri() + new String(exchange.getRequestBody(), UTF_8);
    exchange.runOnLoop(() -> exchange.sendResponse(OK, text.getBytes(UTF_8)));
  }

  private void assertNextBodies(String... expectedBodies) throws IOException {
    for (String expectedBody : expectedBodies) {
      assertThat(client.readResponse().body()).isEqualTo(expectedBody);
    }
  }
}
