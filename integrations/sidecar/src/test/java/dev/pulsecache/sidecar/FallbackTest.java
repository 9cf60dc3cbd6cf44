package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendMarkedResponse;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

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
          if (isPaused.get()) {
            sendMarkedResponse(exchange, 200, returnAfterPause("fallback"), null);
          } else {
            sendResponse(exchange, 200, "discount");
          }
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
  void repeatedFallbackIsNotCached() throws Exception {
    shop.addRoute(
        "/", exchange -> sendMarkedResponse(exchange, 200, returnAfterPause("fallback"), null));
    for (int index = 0; index < 4; index++) {
      assertThat(getCacheStatus(shop.sendInbound("GET /constant/offer")))
          .endsWith("detail=unmarked_response");
    }

    shop.addRoute("/constant/offer", exchange -> sendResponse(exchange, 200, "discount"));
    assertThat(shop.sendInbound("GET /constant/offer").body()).isEqualTo("discount");
  }

  private static String returnAfterPause(String text) {
    return new CompletableFuture<String>()
        .completeOnTimeout(text, PAUSE_MS, TimeUnit.MILLISECONDS)
        .join();
  }
}
