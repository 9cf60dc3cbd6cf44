package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** The other tests of the sidecar run without the audit. */
class SidecarAuditTest extends SidecarTestBase {
  private static final String ENDPOINT = "shop.http_read";

  @Test
  void failsOnlyOnceTheBodyDiffers() throws IOException {
    shop.close();
    shop =
        new TestSidecar(
            store,
            Map.of(),
            Map.of("audit_sample_rate", 1),
            0,
            List.of(TestSidecar.createInstance(0)));
    var body = new AtomicReference<>("old");
    var runCount = new AtomicInteger();
    shop.addRoute(
        "/",
        exchange -> {
          exchange.getResponseHeaders().set("X-Request-Id", "" + runCount.incrementAndGet());
          sendResponse(exchange, 200, body.get());
        });
    shop.fetchUntilHit("/constant/a");

    int initialRunCount = runCount.get();
    waitUntil(() -> isHit() && runCount.get() >= initialRunCount + 3);
    assertThat(shop.sidecar.getNode().hasFailedAudit(ENDPOINT)).isFalse();

    // A result that is computed again for another reason needs a further change.
    waitUntil(
        () -> {
          body.set("run " + runCount.get());
          return !isHit() && shop.sidecar.getNode().hasFailedAudit(ENDPOINT);
        });
    assertThat(shop.sendInbound("GET /constant/a").body()).isEqualTo(body.get());
  }

  private boolean isHit() throws IOException {
    return getCacheStatus(shop.sendInbound("GET /constant/a")).equals("pulse; hit");
  }
}
