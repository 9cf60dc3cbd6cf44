package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutboundProxyTest extends SidecarTestBase {
  @Test
  void writeInvalidatesThroughHttpAndJavaServices() throws Exception {
    shop.addRoute(
        "/cached/price",
        exchange -> {
          exchange.getResponseHeaders().add("Currency", "EUR");
          sendResponse(
              exchange,
              200,
              shop.sendOutbound("GET /store/price?key=[1]", "", getToken(exchange)).body());
        });
    shop.addRelay("/cached/total", "GET /http://calculator/get_total?count=3");
    shop.addRelay("/cached/page", "GET /http://shop:8080/cached/total");
    shop.sendOutbound("PUT /store/price?key=[1]", "10", "none");
    assertThat(shop.fetchUntilHit("/cached/page")).isEqualTo("200 200 \"200 [EUR] 30\"");
    shop.sendOutbound("PUT /store/price?key=[1]", "11", "none");
    assertThat(shop.sendInbound("GET /cached/page").body()).endsWith(" 33\"");
  }

  @Test
  void scansPagesWithACursor() throws Exception {
    shop.sendOutbound("PUT /store/log?key=[1]", "10", "none");
    shop.sendOutbound("PUT /store/log?key=[2]", "20", "none");
    String request = "GET /store/log?prefix=[]&order=desc&limit=";

    var first = StoreOperations.MAPPER.readTree(shop.sendOutbound(request + 1, "", "none").body());
    String cursor = first.get("next_cursor").asString();

    assertThat(first.get("rows")).hasToString("[{\"key\":[2],\"value\":20}]");
    assertThat(shop.sendOutbound(request + "5&cursor=" + cursor, "", "none").body())
        .isEqualTo("{\"rows\":[{\"key\":[1],\"value\":10}],\"next_cursor\":null}");
    assertThat(shop.sendOutbound(request + "x", "", "none").body()).contains("integer limit");
  }

  @Test
  void batchAndDeleteInvalidateAScan() throws Exception {
    shop.addRelay("/cached/cart", "GET /store/cart?prefix=[7]");
    assertThat(shop.fetchUntilHit("/cached/cart")).isEqualTo("200 []");
    String batch =
        """
        [{"op": "expect", "table": "cart", "key": [7, "milk"], "value": null},
         {"op": "put", "table": "cart", "key": [7, "milk"], "value": {"price": 1.10}}]
        """;
    assertThat(shop.sendOutbound("POST /store", batch, "none").body())
        .isEqualTo("{\"committed\":true}");
    assertThat(shop.sendInbound("GET /cached/cart").body())
        .isEqualTo("200 [{\"key\":[7,\"milk\"],\"value\":{\"price\":1.10}}]");
    assertThat(shop.sendOutbound("POST /store", batch, "none").body())
        .isEqualTo("{\"committed\":false}");
    shop.sendOutbound("DELETE /store/cart?key=[7,\"milk\"]", "", "none");
    assertThat(shop.sendInbound("GET /cached/cart").body()).isEqualTo("200 []");
  }

  @Test
  void earlierDeclaredVersionRemovesNoMemberThatALaterOneWrote() throws Exception {
    String put = "PUT /store/product?key=[1]";
    String cake = "{\"name\":\"cake\",\"allergens\":\"nuts\"}";
    String pie = "{\"name\":\"pie\"}";
    shop.sendOutbound("PUT /version/earlier", "", null);
    shop.sendOutbound(put, cake, "none");
    shop.sendOutbound("PUT /version/later", "", null);
    assertThat(shop.sendOutbound(put, pie, "none").statusCode()).isEqualTo(200);
    shop.sendOutbound(put, cake, "none");

    shop.sendOutbound("PUT /version/earlier", "", null);
    var response = shop.sendOutbound(put, pie, "none");

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("/allergens", "later build");
    assertThat(shop.sendOutbound("GET /store/product?key=[1]", "", "none").body()).isEqualTo(cake);
  }

  @Test
  void restartedSidecarWritesOnlyWithTheDeclaredVersion() throws Exception {
    String put = "PUT /store/product?key=[2]";
    String cake = "{\"name\":\"cake\",\"allergens\":\"nuts\"}";
    shop.sendOutbound("PUT /version/first", "", null);
    shop.sendOutbound("PUT /version/second", "", null);
    assertThat(shop.sendOutbound(put, cake, "none").statusCode()).isEqualTo(200);
    shop.sendOutbound("PUT /version/first", "", null);

    for (int restart = 0; restart < 3; restart++) {
      shop.restartSidecar();

      assertThat(shop.sendOutbound(put, "{\"name\":\"pie\"}", "none").statusCode()).isEqualTo(503);
    }
    assertThat(shop.sendOutbound("GET /store/product?key=[2]", "", "none").body()).isEqualTo(cake);
  }

  @Test
  void refusesAWriteOfAnOlderVersion() throws Exception {
    String batch = "[{\"op\": \"put\", \"table\": \"offer\", \"key\": [1], \"value\": 3%s}]";
    shop.sendOutbound("PUT /store/offer?key=[1]", "1", "none");
    shop.sendOutbound("PUT /store/offer?key=[1]&version=2", "2", "none");

    for (var response :
        List.of(
            shop.sendOutbound("PUT /store/offer?key=[1]", "3", "none"),
            shop.sendOutbound("DELETE /store/offer?key=[1]&version=1", "", "none"),
            shop.sendOutbound("POST /store", batch.formatted(""), "none"))) {
      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("has version 2");
    }
    assertThat(shop.sendOutbound("GET /store/offer?key=[1]", "", "none").body()).isEqualTo("2");
    assertThat(shop.sendOutbound("POST /store", batch.formatted(", \"version\": 2"), "none").body())
        .isEqualTo("{\"committed\":true}");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT /store/cart?key=[1]&version=0, 1, 400, version",
    "GET /store/cart?key=[1.5], '', 400, strings and integers",
    "GET /store/cart?key=[99999999999999999999], '', 400, long",
    "GET /store/cart, '', 400, parameter key",
    "PUT /store/cart?key=[1], {, 400, Invalid JSON",
    "POST /store, [{}], 400, table",
    "GET /http://calculator/absent, '', 500, no such endpoint",
    "POST /postgres/barrier, '', 404, postgres_url",
    "GET /other, '', 404, /store/"
  })
  void explainsAnInvalidOperation(
      String request, String body, int expectedStatusCode, String expectedDetail) throws Exception {
    var response = shop.sendOutbound(request, body, "none");
    assertThat(response.body()).contains(expectedDetail);
    assertThat(response.statusCode()).isEqualTo(expectedStatusCode);
  }

  @Test
  void refusesAMissingOrEndedContextAndAWriteInARead() throws Exception {
    shop.addRoute("/token", exchange -> sendResponse(exchange, 200, getToken(exchange)));
    shop.addRelay("/cached/writer", "DELETE /store/cart?key=[1]");
    String endedToken = shop.sendInbound("GET /token").body();
    assertThat(shop.sendOutbound("GET /http://shop/token", "", null).statusCode()).isEqualTo(428);
    assertThat(shop.sendOutbound("GET /http://shop/token", "", endedToken).statusCode())
        .isEqualTo(410);
    assertThat(shop.sendInbound("GET /cached/writer").body()).startsWith("403");
    assertThat(shop.sendInbound("POST /cached/writer").body()).startsWith("200");
  }

  @ParameterizedTest
  @CsvSource({", 1, 428", "ended, 1, 410", "none, 20000, 414"})
  void fallbackAfterARefusedOperationIsNotCached(
      String token, int keyLength, String expectedStatusCode) throws Exception {
    String refusedRequest = "GET /store/cart?key=[\"" + "a".repeat(keyLength) + "\"]";
    shop.addRoute(
        "/cached/fallback",
        exchange -> {
          shop.sendOutbound("GET /store/cart?key=[3]", "", getToken(exchange));
          int statusCode = shop.sendOutbound(refusedRequest, "", token).statusCode();
          sendResponse(exchange, 200, String.valueOf(statusCode));
        });
    var response = shop.sendInbound("GET /cached/fallback");
    assertThat(response.body()).isEqualTo(expectedStatusCode);
    assertThat(getCacheStatus(response)).endsWith("detail=untracked_input");
  }

  @Test
  void allowedMissingContextMakesRequestsInProgressUncacheable() throws Exception {
    try (var lenient = new TestSidecar(store, Map.of("allow_missing_context", true))) {
      lenient.addRoute(
          "/constant/lost",
          exchange ->
              sendResponse(
                  exchange, 200, lenient.sendOutbound("GET /store/cart?key=[2]", "", null).body()));
      var response = lenient.sendInbound("GET /constant/lost");
      assertThat(response.body()).isEqualTo("null");
      assertThat(getCacheStatus(response)).endsWith("detail=untracked_input");
    }
  }

  @Test
  void callerOfAnExternalHostOrAFailingRouteIsNotCached() throws Exception {
    shop.addRoute(
        "/external", exchange -> sendResponse(exchange, 200, "token=" + getToken(exchange)));
    shop.addRelay(
        "/cached/outer",
        "GET /http://127.0.0.1:" + shop.application.getAddress().getPort() + "/external");
    var response = shop.sendInbound("GET /cached/outer");
    assertThat(response.body()).isEqualTo("200 token=null");
    assertThat(getCacheStatus(response)).endsWith("detail=nondeterministic");

    shop.addRoute("/cached/failing", exchange -> sendResponse(exchange, 500, "failure"));
    shop.addRelay("/cached/fallback", "GET /http://shop/cached/failing");
    assertThat(getCacheStatus(shop.sendInbound("GET /cached/fallback"))).endsWith("detail=error");
  }

  @Test
  void countsServerErrorsOfTheApplication() throws Exception {
    shop.addRoute("/failing", exchange -> sendResponse(exchange, 502, "failure"));
    shop.addRoute("/absent", exchange -> sendResponse(exchange, 404, "absent"));
    shop.addRelay("/relay", "GET /http://shop/failing");

    for (String request : List.of("GET /failing", "GET /relay", "GET /absent", "POST /failing")) {
      var _ = shop.sendInbound(request);
    }

    assertThat(List.of("shop.http_read", "shop.http_write"))
        .map(name -> shop.sidecar.getNode().findEndpoint(name).getApplicationErrorCount())
        .containsExactly(2L, 1L);
  }

  @Test
  void responseThatPrecedesOneOfItsCallsIsNotCached() throws Exception {
    var callArrived = new CompletableFuture<Void>();
    shop.addRoute("/cached/stalled", _ -> callArrived.complete(null));
    shop.addRoute(
        "/cached/fallback",
        exchange -> {
          Thread.startVirtualThread(
              new FutureTask<>(
                  () ->
                      shop.sendOutbound(
                          "GET /http://shop/cached/stalled", "", getToken(exchange))));
          callArrived.join();
          sendResponse(exchange, 200, "fallback");
        });
    assertThat(getCacheStatus(shop.sendInbound("GET /cached/fallback"))).endsWith("detail=error");
  }

  @Test
  void writeKeepsItsOwnRequestId() throws Exception {
    shop.addRoute(
        "/id",
        exchange ->
            sendResponse(exchange, 200, "id=" + exchange.getRequestHeaders().get("X-Request-Id")));
    shop.addRelay("/relay", "POST /http://shop/id");
    assertThat(shop.sendInbound("POST /id", "X-Request-Id", "a").body()).isEqualTo("id=[a]");
    assertThat(shop.sendInbound("POST /relay", "X-Request-Id", "a").body())
        .isEqualTo("200 id=null");
    assertThat(
            shop.sendRequest(
                    shop.proxyAddress,
                    "POST /http://shop/id",
                    "",
                    "Pulse-Context",
                    "none",
                    "X-Request-Id",
                    "b")
                .body())
        .isEqualTo("id=[b]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "2.0 | 2 | true",
        "1.25E7 | 12500000 | true",
        "{\"b\":[1.50],\"a\":1} | {\"a\":1,\"b\":[1.5]} | true",
        "2.01 | 2 | false",
        "\"2\" | 2 | false",
        "9007199254740993 | 9007199254740992 | false"
      })
  void expectationComparesJsonValues(String stored, String expected, boolean isEqual)
      throws Exception {
    shop.sendOutbound("PUT /store/weight?key=[1]", stored, "none");
    String batch =
        """
        [{"op": "expect", "table": "weight", "key": [1], "value": %s},
         {"op": "put", "table": "weight", "key": [1], "value": 7}]
        """
            .formatted(expected);
    assertThat(shop.sendOutbound("POST /store", batch, "none").body())
        .isEqualTo("{\"committed\":%s}", isEqual);
    assertThat(shop.sendOutbound("GET /store/weight?key=[1]", "", "none").body())
        .isEqualTo(isEqual ? "7" : stored);
  }

  @Test
  @Timeout(60)
  void putCompletesBesideAConditionalBatchOfItsRequest() throws Exception {
    String batch =
        """
        [{"op": "expect", "table": "weight", "key": [3], "value": 2},
         {"op": "delete", "table": "weight", "key": [3]}]
        """;
    shop.addRoute(
        "/weigh",
        exchange -> {
          String token = getToken(exchange);
          try (var executor = Executors.newCachedThreadPool()) {
            for (int index = 0; index < 8; index++) {
              var _ = executor.submit(() -> shop.sendOutbound("POST /store", batch, token));
              var _ =
                  executor.submit(() -> shop.sendOutbound("PUT /store/weight?key=[3]", "1", token));
            }
          }
          sendResponse(exchange, 200, "");
        });

    assertThat(shop.sendInbound("POST /weigh").statusCode()).isEqualTo(200);
    assertThat(shop.sendOutbound("GET /store/weight?key=[3]", "", "none").body()).isEqualTo("1");
  }

  @Test
  void expectationSeesAnEarlierPutOfItsBatch() throws Exception {
    String batch =
        """
        [{"op": "put", "table": "weight", "key": [2], "value": {"b": 1.0, "a": 2}},
         {"op": "expect", "table": "weight", "key": [2], "value": {"b": 1, "a": 2}}]
        """;
    assertThat(shop.sendOutbound("POST /store", batch, "none").body())
        .isEqualTo("{\"committed\":true}");
  }

  @Test
  @Timeout(30)
  void firstCallOfADnsServiceGetsAResponse() throws Exception {
    assertThat(shop.sendOutbound("GET /http://discovered/get", "", "none").statusCode())
        .isEqualTo(503);
  }

  @Test
  void refusesAReservedTable() throws Exception {
    assertThat(shop.sendOutbound("DELETE /store/pulse.blocks?key=[1]", "", "none").statusCode())
        .isEqualTo(400);
  }

  @Test
  void servesAsAStandardHttpProxy() throws Exception {
    shop.addRoute(
        "/echo",
        exchange ->
            sendResponse(
                exchange,
                201,
                exchange.getRequestURI() + " " + exchange.getRequestBody().readAllBytes().length));
    var request =
        HttpRequest.newBuilder(URI.create("http://shop/echo?a=1"))
            .header("Pulse-Context", "none")
            .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[1 << 20]))
            .build();
    try (var client =
        HttpClient.newBuilder()
            .proxy(ProxySelector.of(shop.proxyAddress.toSocketAddress()))
            .build()) {
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .isEqualTo("/echo?a=1 1048576");
      var storeRequest =
          HttpRequest.newBuilder(URI.create("http://" + shop.proxyAddress + "/store/a?key=%5B1%5D"))
              .header("Pulse-Context", "none")
              .build();
      assertThat(client.send(storeRequest, HttpResponse.BodyHandlers.ofString()).body())
          .isEqualTo("null");
    }
  }
}
