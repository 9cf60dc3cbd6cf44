package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.http.server.RawHttpClient;
import dev.pulsecache.http.server.RawHttpClient.Response;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class HttpGatewayTest {
  private static final String ITEM_JSON = "{\"name\":\"a b\",\"count\":2}";

  @AutoClose private final GatewayProcess process = new GatewayProcess("request_timeout: 60s");

  HttpGatewayTest() throws IOException {}

  @Test
  void equivalentQueriesHitUntilTheResultIsRevoked() throws Exception {
    Response miss = fetchResponse("GET /shop/echo?name=a+b&count=2");
    assertThat(miss.head())
        .contains("Cache-Status: pulse; fwd=miss", "Cache-Control: no-store", "application/json");
    assertThat(miss.body()).isEqualTo(ITEM_JSON);
    assertThat(fetchUntilHit("GET /shop/echo?count=2&name=a%20b").body()).isEqualTo(ITEM_JSON);
    process.node.clearCache(_ -> true).join();
    assertThat(fetchResponse("GET /shop/echo?count=2&name=a%20b").head()).contains("fwd=miss");
  }

  @Test
  void reportsCachedNotFoundAndUncacheableResults() throws Exception {
    assertThat(fetchUntilHit("GET /shop/find?value=x").getStatusCode()).isEqualTo(404);
    assertThat(fetchResponse("GET /shop/now").head()).contains("fwd=miss; detail=nondeterministic");
  }

  @Test
  void checksMethodAndBodyOfATargetThatHasHit() throws Exception {
    fetchUntilHit("GET /shop/zeros?value=1");
    assertThat(fetchResponse("POST /shop/zeros?value=1").getStatusCode()).isEqualTo(405);
    assertThat(sendBody("GET /shop/zeros?value=1", "2").getStatusCode()).isEqualTo(400);
  }

  @Test
  void writeTakesEitherAQueryOrABody() throws Exception {
    assertThat(fetchResponse("POST /shop/add?name=a+b&count=2").body()).isEqualTo(ITEM_JSON);
    Response response = sendBody("POST /shop/add", ITEM_JSON);
    assertThat(response.body()).isEqualTo(ITEM_JSON);
    assertThat(response.head()).contains("Cache-Status: pulse; fwd=method");
    assertThat(sendBody("POST /shop/add?count=3", ITEM_JSON).getStatusCode()).isEqualTo(400);
    assertThat(sendBody("POST /shop/add", "[".repeat(100_000)).getStatusCode()).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource({
    "GET /shop/echo?name=a, 400, count",
    "GET /shop/echo?name=a&count=many, 400, count",
    "GET /shop/echo?name=%FF&count=1, 400, UTF-8",
    "GET /shop/find?value=%22%0A, 404, no item \"",
    "GET /stock/get, 404, /shop/echo",
    "GET /shop/add?name=a&count=1, 405, requires POST",
    "DELETE /shop/add, 405, requires POST",
    "POST /shop/fail?value=REJECTED, 409, requested failure",
    "GET /shop/zeros?value=-1, 500, NegativeArraySizeException",
    "GET /shop/zeros?value=9000000, 413, limit",
    "POST /shop/fail?value=UNAVAILABLE, 503, requested failure"
  })
  void answersErrorsWithProblemDetails(
      String request, int expectedStatusCode, String expectedDetail) throws Exception {
    Response response = fetchResponse(request);
    JsonNode problem = JsonMapper.shared().readTree(response.body());
    assertThat(response.getStatusCode())
        .isEqualTo(expectedStatusCode)
        .isEqualTo(problem.get("status").asInt());
    assertThat(problem.get("detail").asString()).contains(expectedDetail);
    assertThat(response.head()).contains("application/problem+json", "Cache-Status", "no-store");
    assertThat(response.head().contains("Retry-After")).isEqualTo(expectedStatusCode == 503);
  }

  @Test
  void answersATimedOutWriteWith504() throws Exception {
    try (var timedProcess = new GatewayProcess("request_timeout: 500ms")) {
      String request = formatRequest("POST /shop/sleep?value=60000");
      assertThat(
              RawHttpClient.fetchResponse(timedProcess.gateway.getAddress(), request)
                  .getStatusCode())
          .isEqualTo(504);
    }
  }

  @Test
  void cachesPerIdentityAndAuthenticatesEveryRequest() throws Exception {
    String request = "GET /shop/user?value=0";
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> fetchResponse(request, "Authorization: Bearer a1").head().contains("; hit"));

    Response secondToken = fetchResponse(request, "Authorization: Bearer a2");
    assertThat(secondToken.head()).contains("; hit");
    assertThat(secondToken.body()).isEqualTo("\"a\"");
    assertThat(fetchResponse(request, "Authorization: Bearer b").body()).isEqualTo("\"b\"");
    assertThat(fetchResponse(request, "Authorization: Bearer c").getStatusCode()).isEqualTo(401);
    assertThat(fetchResponse(request).head()).contains(" 401 ", "WWW-Authenticate: Bearer");
    assertThat(
            fetchResponse(request, "Authorization: Bearer b", "Authorization: Bearer a1")
                .getStatusCode())
        .isEqualTo(400);
    assertThat(fetchResponse("GET /shop/_authenticate?value=a").getStatusCode()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource({"1, 403", "-1, 422"})
  void sendsAHandlersRefusal(int level, int expectedStatus) throws Exception {
    assertThat(
            fetchResponse("GET /shop/user?value=" + level, "Authorization: Bearer b")
                .getStatusCode())
        .isEqualTo(expectedStatus);
  }

  @Test
  void refusesCrossOriginWrites() throws Exception {
    String write = "POST /shop/add?name=a&count=1";
    assertThat(fetchResponse(write, "Sec-Fetch-Site: cross-site").getStatusCode()).isEqualTo(403);
    assertThat(
            fetchResponse(write, "Host: shop.test", "Origin: https://shop.test", "Via: 1.1 proxy")
                .getStatusCode())
        .isEqualTo(200);
  }

  @Test
  void refusesBrowserRequestsForReboundHostName() throws Exception {
    String host = "Host: rebound.test";
    assertThat(
            fetchResponse("POST /shop/add?name=a&count=1", host, "Origin: http://rebound.test")
                .getStatusCode())
        .isEqualTo(403);
    assertThat(fetchResponse("GET /shop/now", host, "Accept-Encoding: gzip").getStatusCode())
        .isEqualTo(403);
  }

  private Response fetchResponse(String request, String... headers) throws IOException {
    return RawHttpClient.fetchResponse(
        process.gateway.getAddress(), formatRequest(request, headers));
  }

  private Response fetchUntilHit(String request) {
    return await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> fetchResponse(request),
            response -> response.head().contains("Cache-Status: pulse; hit"));
  }

  private Response sendBody(String request, String body) throws IOException {
    return RawHttpClient.fetchResponse(
        process.gateway.getAddress(),
        formatRequest(request, "Content-Length: " + body.length()) + body);
  }
}
