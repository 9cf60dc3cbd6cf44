package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InboundProxyTest extends SidecarTestBase {
  @Test
  void neverSharesAResponseBetweenUsersOfOneUrl() {
    shop.addRoute(
        "/cached/me",
        exchange -> {
          var headers = exchange.getRequestHeaders();
          exchange.getResponseHeaders().add("Vary", "X-Tenant");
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
      assertThat(shop.fetchUntilHit("/cached/me", "Authorization", user))
          .isEqualTo("[%s] null null", user);
      assertThat(shop.fetchUntilHit("/cached/me", "Cookie", user))
          .isEqualTo("null [%s] null", user);
      assertThat(shop.fetchUntilHit("/cached/me", "X-Tenant", user))
          .isEqualTo("null null [%s]", user);
      assertThat(shop.fetchUntilHit("/cached/me")).isEqualTo("null null null");
    }
  }

  @Test
  void leavesTracingContextAndIgnoredHeadersOutOfTheKey() throws Exception {
    shop.addRoute(
        "/cached/headers",
        exchange -> {
          exchange.getResponseHeaders().add("X-Request-Id", "first");
          sendResponse(exchange, 200, exchange.getRequestHeaders().entrySet().toString());
        });
    String traceparent = "00-" + "a".repeat(32) + "-" + "b".repeat(16) + "-01";
    String body =
        shop.fetchUntilHit(
            "/cached/headers",
            "traceparent",
            traceparent,
            "X-Request-Id",
            "first",
            "Referer",
            "secret",
            "Pulse-Context",
            "forged");
    assertThat(body).contains(traceparent, "first").doesNotContain("secret", "forged");
    var response = shop.sendInbound("GET /cached/headers", "X-Request-Id", "second");
    assertThat(response.body()).isEqualTo(body);
    assertThat(response.headers().map())
        .doesNotContainKey("X-Request-Id")
        .containsEntry("Cache-Control", List.of("no-store"));
  }

  @ParameterizedTest
  @CsvSource({
    "/cached/a, 200, Set-Cookie, session=1",
    "/cached/a, 200, Cache-Control, 'public, No-Store'",
    "/cached/a, 200, Cache-Control, private",
    "/cached/a, 200, Cache-Control, max-age=0",
    "/cached/a, 200, Pulse-Expires, 2020-01-01T00:00:00Z",
    "/cached/a, 200, Pulse-Expires, tomorrow",
    "/cached/a, 200, Vary, 'Accept, *'",
    "/cached/a, 401, X-Other, 1",
    "/cached/a, 500, X-Other, 1",
    "/unlisted, 200, X-Other, 1",
    "/cached/%2e%2e/unlisted, 200, X-Other, 1"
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
    assertThat(first.headers().map()).containsKey(name);
    assertThat(shop.sendInbound("GET " + target).body()).isNotEqualTo(first.body());
  }

  @Test
  void forwardsLargeEmptyAndHeadResponses() throws Exception {
    String text = "0123456".repeat(150_000);
    shop.addRoute("/cached/large", exchange -> sendResponse(exchange, 200, text));
    shop.addRoute("/empty", exchange -> sendResponse(exchange, 204, ""));
    shop.addRoute("/oversized", exchange -> sendResponse(exchange, 200, text.repeat(9)));
    assertThat(shop.sendInbound("DELETE /empty").statusCode()).isEqualTo(204);
    assertThat(shop.sendInbound("HEAD /cached/large").headers().firstValueAsLong("Content-Length"))
        .hasValue(text.length());
    assertThat(shop.sendInbound("GET /oversized").body()).contains("above the limit");
    assertThat(shop.fetchUntilHit("/cached/large")).isEqualTo(text);
  }

  @Test
  void doesNotCacheABodyThatACrashMayHaveTruncated() throws Exception {
    try (var application = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var sidecar =
            new TestSidecar(store, Map.of("application_port", application.getLocalPort()))) {
      var response = new FutureTask<>(() -> sidecar.sendInbound("GET /cached/a"));
      Thread.startVirtualThread(response);
      try (var socket = application.accept()) {
        new Scanner(socket.getInputStream(), UTF_8).useDelimiter("\r\n\r").next();
        socket.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n12".getBytes(UTF_8));
      }
      assertThat(response.get().body()).isEqualTo("12");
      assertThat(getCacheStatus(response.get())).endsWith("detail=error");
    }
  }

  @Test
  void distinguishesAnUnknownOutcomeFromARefusal() throws Exception {
    var requestCount = new AtomicInteger();
    shop.addRoute(
        "/cached/truncated",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(200, 10);
          exchange.getResponseBody().write(new byte[5]);
          exchange.getResponseBody().flush();
          throw new IllegalStateException("closes the connection");
        });
    assertThat(shop.sendInbound("POST /cached/truncated").statusCode()).isEqualTo(504);
    assertThat(requestCount).hasValue(1);
    var read = shop.sendInbound("GET /cached/truncated");
    assertThat(read.statusCode()).isEqualTo(503);
    assertThat(getCacheStatus(read)).doesNotContain("stored");
    shop.application.stop(0);
    assertThat(shop.sendInbound("POST /cached/truncated").statusCode()).isEqualTo(503);
  }
}
