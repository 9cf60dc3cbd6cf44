package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The sidecar's open bugs, which the README lists. */
class SidecarKnownIssuesTest extends SidecarTestBase {
  @Test
  @ExpectedToFail(
      value = "A fallback for a timeout that the proxy does not see is cached if it repeats",
      withExceptions = AssertionError.class)
  void repeatedFallbackIsNotCached() throws Exception {
    var body = new AtomicReference<>("fallback");
    shop.addRoute(
        "/", exchange -> sendResponse(exchange, 200, FallbackTest.returnAfterPause(body.get())));
    shop.fetchUntilHit("/constant/offer");
    body.set("discount");
    assertThat(shop.sendInbound("GET /constant/offer").body()).isEqualTo("discount");
  }

  @Test
  @ExpectedToFail(
      value = "A response that encodes its request id is cached",
      withExceptions = AssertionError.class)
  void encodedRequestIdIsNotCached() throws Exception {
    shop.addRoute(
        "/",
        exchange ->
            sendResponse(
                exchange,
                200,
                exchange.getRequestHeaders().getFirst("X-Request-Id").toUpperCase(Locale.ROOT)));
    shop.fetchUntilHit("/constant/id", "X-Request-Id", "first");
    assertThat(shop.sendInbound("GET /constant/id", "X-Request-Id", "second").body())
        .isEqualTo("SECOND");
  }

  @Test
  @ExpectedToFail(
      value = "An input or a code change that bypasses the proxy goes unnoticed",
      withExceptions = AssertionError.class)
  void noticesAChangedFile(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("template"), "old");
    shop.addRoute(
        "/",
        exchange -> {
          shop.sendOutbound("GET /store/price?key=[1]", "", getToken(exchange));
          sendResponse(exchange, 200, Files.readString(file));
        });
    shop.fetchUntilHit("/cached/page");
    Files.writeString(file, "new");
    assertThat(shop.sendInbound("GET /cached/page").body()).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "Old output outlasts a restart or a reload until the next poll",
      withExceptions = AssertionError.class)
  void servesNoOldOutputRightAfterARestart() throws Exception {
    for (int version = 0; version < 200; version++) {
      String body = Integer.toString(version);
      shop.restartApplication();
      shop.addRoute("/", exchange -> sendResponse(exchange, 200, body));

      assertThat(shop.sendInbound("GET /constant/version").body())
          .isNotEqualTo(Integer.toString(version - 1));
      shop.fetchUntilHit("/constant/version");
    }
  }

  @Test
  @ExpectedToFail(
      value = "Behind another proxy, the exit of a server that was never sampled goes unnoticed",
      withExceptions = AssertionError.class)
  void dropsResultsOfAnUnsampledServerBehindAProxy() throws Exception {
    Process worker = ApplicationReloadTest.startProxiedWorker(shop, "/constant/version");
    // Starts after the worker, which holds the proxy's socket until its exec.
    try (var sidecar =
        new TestSidecar(
            store, Map.of("application_port", shop.application.getAddress().getPort()))) {
      sidecar.fetchUntilHit("/constant/version");
      worker.destroyForcibly().waitFor();
      Thread.sleep(1000); // Ten times the documented delay.

      assertThat(sidecar.sendInbound("GET /constant/version").body()).isEqualTo("2");
    } finally {
      worker.destroyForcibly();
    }
  }
}
