package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.store.StoreCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InboundProxyTest extends SidecarTestBase {
  @Test
  void neverSharesAResponseBetweenUsersOfOneUrl() {
    shop.addRoute(
        "/constant/me",
        exchange -> {
          var headers = exchange.getRequestHeaders();
          exchange.getResponseHeaders().add("Vary", "X-Tenant");
          exchange.getResponseHeaders().add("Cache-Control", "s-maxage=3600");
          sendResponse(
              exchange,
              200,
              "%s %s %s"
                  .formatted(
                      headers.get("Authorization"),
                      headers.get("Cookie"),
                      headers.get("X-Tenant")));
        });
    for (String user : List.of("alice", "bob", "alice")) {
      assertThat(shop.fetchUntilHit("/constant/me", "Authorization", user))
          .isEqualTo("[%s] null null", user);
      assertThat(shop.fetchUntilHit("/constant/me", "Cookie", user))
          .isEqualTo("null [%s] null", user);
      assertThat(shop.fetchUntilHit("/constant/me", "X-Tenant", user))
          .isEqualTo("null null [%s]", user);
      assertThat(shop.fetchUntilHit("/constant/me")).isEqualTo("null null null");
    }
  }

  @Test
  void leavesTracingContextAndIgnoredHeadersOutOfTheKey() throws Exception {
    var receivedHeaders = new AtomicReference<String>();
    shop.addRoute(
        "/constant/headers",
        exchange -> {
          exchange.getResponseHeaders().add("X-Request-Id", "first");
          receivedHeaders.set(exchange.getRequestHeaders().entrySet().toString());
          sendResponse(exchange, 200, UUID.randomUUID().toString());
        });
    String traceparent = "00-" + "a".repeat(32) + "-" + "b".repeat(16) + "-01";
    String body =
        shop.fetchUntilHit(
            "/constant/headers",
            "traceparent",
            traceparent,
            "X-Request-Id",
            "first",
            "Referer",
            "secret",
            "Pulse-Context",
            "forged");
    assertThat(receivedHeaders.get()).doesNotContain(traceparent, "first", "secret", "forged");
    var response = shop.sendInbound("GET /constant/headers", "X-Request-Id", "second");
    assertThat(response.body()).isEqualTo(body);
    assertThat(response.headers().map())
        .doesNotContainKey("X-Request-Id")
        .containsEntry("Cache-Control", List.of("no-store"));
  }

  @ParameterizedTest
  @CsvSource({
    "/constant/a, 200, Set-Cookie, session=1",
    "/constant/a, 200, Cache-Control, 'public, No-Store'",
    "/constant/a, 200, Cache-Control, private",
    "/constant/a, 200, Cache-Control, max-age=0",
    "/constant/a, 200, Pulse-Expires, 2020-01-01T00:00:00Z",
    "/constant/a, 200, Pulse-Expires, tomorrow",
    "/constant/a, 200, Cache-Control, max-age=-1",
    "/constant/a, 200, Expires, 0",
    "/constant/a, 200, CDN-Cache-Control, private",
    "/constant/a, 302, Location, /other",
    "/cached/a, 200, X-Other, 1",
    "/cached/a, 200, Cache-Control, 'public, max-age=60'",
    "/constant/a, 200, Vary, 'Accept, *'",
    "/constant/a, 401, X-Other, 1",
    "/constant/a, 500, X-Other, 1",
    "/unlisted, 200, X-Other, 1",
    "/constant/%2e%2e/unlisted, 200, X-Other, 1"
  })
  void forwardsWithoutCaching(String target, int statusCode, String name, String value)
      throws Exception {
    shop.addRoute(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add(name, value);
          sendResponse(exchange, statusCode, UUID.randomUUID().toString());
        });
    var first = shop.sendInbound("GET " + target);
    assertThat(first.statusCode()).isEqualTo(statusCode);
    assertThat(first.headers().map())
        .containsKey(CachePolicy.isCachingHeader(name) ? "Cache-Control" : name);
    assertThat(shop.sendInbound("GET " + target).body()).isNotEqualTo(first.body());
  }

  @ParameterizedTest
  @CsvSource({
    "Authorization, Bearer a, '', false",
    "Authorization, Bearer a, max-age=60, false",
    "Authorization, Bearer a, must-revalidate, false",
    "Authorization, Bearer a, 'max-age=60, must-revalidate', true",
    "Authorization, Bearer a, public, true",
    "Cookie, session=1, '', false",
    "Cookie, session=1, max-age=60, true",
    "Cache-Control, no-cache, max-age=60, false",
    "Cache-Control, no-store, max-age=60, false",
    "Cache-Control, max-age=0, max-age=60, false",
    "Cache-Control, min-fresh=90, max-age=60, false",
    "Cache-Control, min-fresh=10, max-age=600, true"
  })
  void cachesOnlyWhatTheRequestPermits(
      String name, String value, String cacheControl, boolean isHitExpected) throws Exception {
    shop.addRoute(
        "/constant/a",
        exchange -> {
          exchange.getResponseHeaders().add("Cache-Control", cacheControl);
          sendResponse(exchange, 200, UUID.randomUUID().toString());
        });
    shop.addRoute("/constant/other", exchange -> sendResponse(exchange, 200, "other"));
    shop.fetchUntilHit("/constant/other");
    if (isHitExpected) {
      assertThat(shop.fetchUntilHit("/constant/a", name, value)).isNotEmpty();
    } else {
      List<String> bodies = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        bodies.add(shop.sendInbound("GET /constant/a", name, value).body());
      }
      assertThat(bodies).doesNotHaveDuplicates();
    }
  }

  @Test
  void writeToAConstantPathDropsItsResponse() throws Exception {
    shop.addRoute("/", exchange -> sendResponse(exchange, 200, UUID.randomUUID().toString()));
    String body = shop.fetchUntilHit("/constant/a");
    String otherBody = shop.fetchUntilHit("/constant/b");
    shop.sendInbound("PUT /constant/a");
    assertThat(shop.sendInbound("GET /constant/a").body()).isNotEqualTo(body);
    assertThat(shop.fetchUntilHit("/constant/b")).isEqualTo(otherBody);
  }

  @Test
  void writeToAConstantPathDropsItsResponsesAtEveryInstance() throws Exception {
    var instances = List.of(TestSidecar.createInstance(0), TestSidecar.createInstance(1));
    var version = new AtomicInteger();
    try (var writer = new TestSidecar(store, Map.of(), 0, instances);
        var reader = new TestSidecar(store, Map.of(), 1, instances)) {
      writer.addRoute(
          "/", exchange -> sendResponse(exchange, 200, "v" + version.incrementAndGet()));
      reader.addRoute("/", exchange -> sendResponse(exchange, 200, "v" + version.get()));
      assertThat(reader.fetchUntilHit("/constant/a?page=2")).isEqualTo("v0");
      assertThat(writer.sendInbound("PUT /constant/a").body()).isEqualTo("v1");
      assertThat(reader.sendInbound("GET /constant/a?page=2").body()).isEqualTo("v1");
    }
  }

  @Test
  void tellsNoOtherCacheToKeepACachedResponse() throws Exception {
    Map<String, String> cachingHeaders =
        Map.of(
            "CDN-Cache-Control", "max-age=600",
            "Cloudflare-CDN-Cache-Control", "max-age=600",
            "Surrogate-Control", "max-age=600",
            "X-Accel-Expires", "600",
            "Expires", "Thu, 01 Jan 2099 00:00:00 GMT");
    shop.addRoute(
        "/",
        exchange -> {
          cachingHeaders.forEach(exchange.getResponseHeaders()::add);
          sendResponse(exchange, 200, "text");
        });
    shop.fetchUntilHit("/constant/a");
    var headers = shop.sendInbound("GET /constant/a").headers();
    assertThat(headers.allValues("Cache-Control")).containsExactly("no-store");
    assertThat(cachingHeaders.keySet()).allMatch(name -> headers.allValues(name).isEmpty());
    assertThat(shop.sendInbound("GET /unlisted").headers().map())
        .containsKeys(cachingHeaders.keySet().toArray(String[]::new));
  }

  @Test
  void stopOfTheApplicationDropsItsResultsAtEveryLevel() throws Exception {
    shop.addRoute(
        "/cached/price",
        exchange -> {
          shop.sendOutbound("GET /store/price?key=[9]", "", getToken(exchange));
          sendResponse(exchange, 200, "1");
        });
    shop.addRelay("/cached/total", "GET /http://calculator/get_total?count=3");
    assertThat(shop.fetchUntilHit("/cached/total")).endsWith(" 3\"");
    shop.application.stop(0);
    shop.waitForReadiness(false);
    shop.restartApplication();
    shop.addRoute("/cached/price", exchange -> sendResponse(exchange, 200, "2"));
    shop.addRelay("/cached/total", "GET /http://calculator/get_total?count=3");
    await()
        .atMost(StoreCluster.TIMEOUT)
        .until(() -> shop.sendInbound("GET /cached/total").body().endsWith(" 6\""));
  }

  @ParameterizedTest
  @CsvSource({"inbound", "service", "external"})
  void forwardsHeadWithTheLengthOfItsBody(String path) throws Exception {
    shop.addRoute(
        "/file",
        exchange -> {
          exchange.getResponseHeaders().add("Method", exchange.getRequestMethod());
          exchange.getResponseHeaders().add("Content-Length", "99000000");
          sendResponse(exchange, 200, "");
        });
    String host =
        path.equals("service") ? "shop" : "127.0.0.1:" + shop.application.getAddress().getPort();
    var response =
        path.equals("inbound")
            ? shop.sendInbound("HEAD /file")
            : shop.sendOutbound("HEAD /http://" + host + "/file", "", "none");
    assertThat(response.headers().allValues("Method")).containsExactly("HEAD");
    assertThat(response.headers().allValues("Content-Length")).containsExactly("99000000");
  }

  @Test
  void acceptsAnAbsoluteFormTarget() throws Exception {
    shop.addRoute(
        "/",
        exchange ->
            sendResponse(
                exchange,
                200,
                exchange.getRequestHeaders().get("Host") + " " + exchange.getRequestURI()));
    try (var socket = new Socket(shop.httpAddress.host(), shop.httpAddress.port())) {
      socket
          .getOutputStream()
          .write(
              "GET HTTP://shop.test:81?a=%20 HTTP/1.1\r\nHost: other\r\nConnection: close\r\n\r\n"
                  .getBytes(UTF_8));
      assertThat(socket.getInputStream()).asString(UTF_8).endsWith("[shop.test:81] /?a=%20");
    }
  }

  @Test
  void forwardsLargeEmptyAndHeadResponses() throws Exception {
    String text = "0123456".repeat(150_000);
    shop.addRoute("/constant/large", exchange -> sendResponse(exchange, 200, text));
    shop.addRoute("/empty", exchange -> sendResponse(exchange, 204, ""));
    shop.addRoute("/oversized", exchange -> sendResponse(exchange, 200, text.repeat(9)));
    assertThat(shop.sendInbound("DELETE /empty").statusCode()).isEqualTo(204);
    assertThat(
            shop.sendInbound("HEAD /constant/large").headers().firstValueAsLong("Content-Length"))
        .hasValue(text.length());
    assertThat(shop.sendInbound("GET /oversized").body()).contains("above the limit");
    assertThat(shop.fetchUntilHit("/constant/large")).isEqualTo(text);
  }

  @Test
  void doesNotCacheABodyThatACrashMayHaveTruncated() throws Exception {
    try (var application = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var sidecar =
            new TestSidecar(store, Map.of("application_port", application.getLocalPort()))) {
      var response = new FutureTask<>(() -> sidecar.sendInbound("GET /constant/a"));
      Thread.startVirtualThread(response);
      try (var socket = application.accept()) {
        new Scanner(socket.getInputStream(), UTF_8).useDelimiter("\r\n\r").next();
        socket
            .getOutputStream()
            .write("HTTP/1.0 200 OK\r\nPulse-Cacheable: 1\r\n\r\n12".getBytes(UTF_8));
      }
      assertThat(response.get().body()).isEqualTo("12");
      assertThat(getCacheStatus(response.get())).endsWith("detail=error");
    }
  }

  @ParameterizedTest
  @CsvSource({"X-Scheme, https", "l5d-client-id, web", "CDN-Loop, edge", "Save-Data, on"})
  void cachesARequestWithAHeaderOfAnIngress(String name, String value) {
    shop.addRoute(
        "/constant/ingress",
        exchange -> sendResponse(exchange, 200, exchange.getRequestHeaders().getFirst(name)));

    assertThat(shop.fetchUntilHit("/constant/ingress", name, value)).isEqualTo(value);
  }

  @Test
  void givesAnHttp10RequestAHost() throws Exception {
    shop.addRoute(
        "/health",
        exchange -> sendResponse(exchange, 200, "" + exchange.getRequestHeaders().get("Host")));
    var uri = shop.sendInbound("GET /health").uri();

    try (var socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.getOutputStream().write("GET /health HTTP/1.0\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).endsWith("[localhost]");
    }
  }

  @Test
  void distinguishesAnUnknownOutcomeFromARefusal() throws Exception {
    var requestCount = new AtomicInteger();
    shop.addRoute(
        "/constant/truncated",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.getResponseHeaders().set("Pulse-Cacheable", TestSidecar.VERSION);
          exchange.sendResponseHeaders(200, 10);
          exchange.getResponseBody().write(new byte[5]);
          exchange.getResponseBody().flush();
          throw new IllegalStateException("closes the connection");
        });
    assertThat(shop.sendInbound("POST /constant/truncated").statusCode()).isEqualTo(504);
    assertThat(requestCount).hasValue(1);
    var read = shop.sendInbound("GET /constant/truncated");
    assertThat(read.statusCode()).isEqualTo(503);
    assertThat(getCacheStatus(read)).doesNotContain("stored");
    shop.application.stop(0);
    assertThat(shop.sendInbound("POST /constant/truncated").statusCode()).isEqualTo(503);
  }
}
