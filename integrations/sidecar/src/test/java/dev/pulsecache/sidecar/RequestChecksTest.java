package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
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
    "X-Amzn-Trace-Id, Root=1-%s",
    "sentry-trace, %s-1",
    "traceparent, 00-%s-bbbbbbbbbbbbbbbb-00",
    "b3, %s-bbbbbbbbbbbbbbbb-0"
  })
  void onlyARouteThatIsNeverCachedReceivesATracingHeader(String name, String format)
      throws Exception {
    shop.addRoute(
        "/",
        exchange ->
            sendResponse(
                exchange,
                200,
                String.valueOf(exchange.getRequestHeaders().getFirst(name))
                    .toUpperCase(Locale.ROOT)));
    String value = format.replace("%s", "a".repeat(32));

    assertThat(shop.sendInbound("GET /constant/id", name, value).body()).isEqualTo("NULL");
    assertThat(shop.fetchUntilHit("/constant/id", name, value)).isEqualTo("NULL");
    assertThat(shop.sendInbound("GET /cached/id", name, value).body()).isEqualTo("NULL");
    assertThat(shop.sendInbound("GET /unlisted", name, value).body()).isEqualToIgnoringCase(value);
    assertThat(shop.sendInbound("PUT /cached/id", name, value).body()).isEqualToIgnoringCase(value);
  }
}
