package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.sidecar.api.HttpMessage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Fallbacks for outbound requests that the proxy does not see fail. */
class FallbackTest extends SidecarTestBase {
  private static final long PAUSE_MS = 200;

  /** A paused application can time out before it sends its request. */
  @Test
  void fallbackAfterAPauseIsNotCached() throws Exception {
    var isPaused = new AtomicBoolean();
    shop.addRoute(
        "/cached/",
        exchange -> {
          shop.sendOutbound("GET /store/price?key=[1]", "", getToken(exchange));
          sendResponse(exchange, 200, isPaused.get() ? returnAfterPause("fallback") : "discount");
        });
    shop.fetchUntilHit("/cached/other");

    isPaused.set(true);
    assertThat(shop.sendInbound("GET /cached/offer").body()).isEqualTo("fallback");
    isPaused.set(false);

    assertThat(shop.fetchUntilHit("/cached/offer")).isEqualTo("discount");
  }

  @Test
  void slowRouteIsCached() {
    shop.addRoute("/", exchange -> sendResponse(exchange, 200, returnAfterPause("report")));
    assertThat(shop.fetchUntilHit("/constant/report")).isEqualTo("report");
  }

  @Test
  void overlappingRunsConfirmAResponse() {
    var responses = new SlowResponses();
    HttpMessage request = HttpMessage.createRequest("GET", "/", List.of(), new byte[0]);
    HttpMessage response =
        HttpMessage.createResponse(200, List.of(Map.entry("Content-Encoding", "gzip")));
    long firstStartNs = System.nanoTime();
    assertThat(responses.confirmResponse(request, response, firstStartNs, formatTraceparent(1)))
        .isFalse();
    long thirdStartNs = System.nanoTime();
    assertThat(responses.confirmResponse(request, response, firstStartNs, formatTraceparent(2)))
        .isFalse();

    assertThat(responses.confirmResponse(request, response, thirdStartNs, formatTraceparent(3)))
        .isTrue();
  }

  private static String formatTraceparent(int id) {
    return "00-%032x-%016x-01".formatted(id, id);
  }

  static String returnAfterPause(String text) {
    return new CompletableFuture<String>()
        .completeOnTimeout(text, PAUSE_MS, TimeUnit.MILLISECONDS)
        .join();
  }
}
