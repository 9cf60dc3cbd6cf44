package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.store.StoreCluster;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests whose headers or path spelling restrict what a sidecar may do. */
class RequestChecksTest extends SidecarTestBase {
  @ParameterizedTest
  @CsvSource({
    "/cached/1%2F2, no-store",
    "/cached/.hidden, no-store",
    "/other/../cached/a, no-store",
    "/%63ached/a, no-store",
    "/Cached/a, no-store",
    "/cached;v=1/a, no-store",
    "/.well-known/a, s-maxage=600",
    "/other/1%2F2, s-maxage=600"
  })
  void everySpellingOfAListedPathGetsNoStore(String target, String expectedCacheControl)
      throws Exception {
    shop.addRoute(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Cache-Control", "s-maxage=600");
          sendResponse(exchange, 200, "text");
        });
    for (String method : List.of("GET ", "POST ")) {
      assertThat(shop.sendInbound(method + target).headers().allValues("Cache-Control"))
          .containsExactly(expectedCacheControl);
    }
  }

  @Test
  void refusesACrossOriginWrite() throws Exception {
    List<String> methods = new CopyOnWriteArrayList<>();
    shop.addRoute(
        "/",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          sendResponse(exchange, 200, "text");
        });
    assertThat(shop.sendInbound("POST /a", "Origin", "https://other.test").statusCode())
        .isEqualTo(403);
    shop.sendInbound("GET /a", "Origin", "https://other.test");
    shop.sendInbound("OPTIONS /a", "Origin", "https://other.test");
    shop.sendInbound("PUT /a", "Origin", "http://" + shop.httpAddress);
    assertThat(methods).containsExactly("GET", "OPTIONS", "PUT");
  }

  @Test
  void forwardsAWriteOfAnAllowedOrigin() throws Exception {
    try (var sidecar =
        new TestSidecar(store, Map.of("allowed_origins", List.of("https://shop.test")))) {
      sidecar.addRoute("/", exchange -> sendResponse(exchange, 200, "text"));
      assertThat(sidecar.sendInbound("POST /a", "Origin", "https://shop.test").statusCode())
          .isEqualTo(200);
    }
  }

  @Test
  void unknownHeaderCountsAsACredential() throws Exception {
    shop.addRoute("/", exchange -> sendResponse(exchange, 200, "account"));
    shop.fetchUntilHit("/constant/a", "Accept-Language", "en", "Sec-Fetch-Mode", "cors");
    assertThat(getCacheStatus(shop.sendInbound("GET /constant/a", "X-Api-Key", "secret")))
        .endsWith("detail=credentials");
  }

  @ParameterizedTest
  @CsvSource({
    "X-Request-Id, %s",
    "traceparent, 00-%s-bbbbbbbbbbbbbbbb-00",
    "b3, %s-bbbbbbbbbbbbbbbb-0"
  })
  void responseThatContainsATracingIdIsNotCached(String name, String format) throws Exception {
    shop.addRoute("/constant/other", exchange -> sendResponse(exchange, 200, "other"));
    shop.addRoute(
        "/constant/id",
        exchange ->
            sendResponse(
                exchange,
                200,
                exchange.getRequestHeaders().getFirst(name).replaceAll(".*(\\w{32}).*", "$1")));
    shop.fetchUntilHit("/constant/other");
    for (String digit : List.of("1", "1", "2", "3")) {
      String id = digit.repeat(32);
      assertThat(shop.sendInbound("GET /constant/id", name, format.replace("%s", id)).body())
          .isEqualTo(id);
    }
  }

  @Test
  void compressedResponseIsCachedOnlyIfItIsTheSameForAnotherTracingId() throws Exception {
    shop.addRoute(
        "/constant/",
        exchange -> {
          String id = exchange.getRequestHeaders().getFirst("X-Request-Id");
          exchange.getResponseHeaders().add("Content-Encoding", "reversed");
          boolean echoesId = exchange.getRequestURI().getPath().endsWith("id");
          sendResponse(exchange, 200, echoesId ? new StringBuilder(id).reverse().toString() : "x");
        });
    await()
        .atMost(StoreCluster.TIMEOUT)
        .until(
            () -> shop.sendInbound("GET /constant/other", "X-Request-Id", "" + UUID.randomUUID()),
            response -> TestSidecar.getCacheStatus(response).equals("pulse; hit"));
    for (String digit : List.of("1", "1", "1", "2", "3")) {
      assertThat(shop.sendInbound("GET /constant/id", "X-Request-Id", "request-" + digit).body())
          .isEqualTo(digit + "-tseuqer");
    }
  }

  @Test
  void concurrentRequestsShareNoCompressedResponse() throws Exception {
    shop.addRoute(
        "/constant/id",
        exchange -> {
          String id =
              FallbackTest.returnAfterPause(exchange.getRequestHeaders().getFirst("X-Request-Id"));
          exchange.getResponseHeaders().add("Content-Encoding", "reversed");
          sendResponse(exchange, 200, new StringBuilder(id).reverse().toString());
        });
    shop.waitForReadiness(true);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var bodies =
          IntStream.range(0, 10)
              .mapToObj(
                  index ->
                      executor.submit(
                          () ->
                              shop.sendInbound(
                                      "GET /constant/id", "X-Request-Id", "request-" + index)
                                  .body()))
              .toList();
      for (int index = 0; index < bodies.size(); index++) {
        assertThat(bodies.get(index).get()).isEqualTo(index + "-tseuqer");
      }
    }
  }
}
