package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendMarkedResponse;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code PUT /version/V} and {@code Pulse-Cacheable: V}. */
class ApplicationVersionTest extends SidecarTestBase {
  private static final String UNMARKED = "detail=unmarked_response";
  private static final ReadEndpoint<Order, String> GET_TOTAL =
      ReadEndpoint.of("calculator.get_total", Order.class, String.class);

  /** The version of the worker that answers the next request. */
  private final AtomicReference<String> workerVersion = new AtomicReference<>("1");

  @Test
  void servesNoOldOutputRightAfterARestart() throws Exception {
    for (int index = 0; index < 200; index++) {
      String version = Integer.toString(index);
      declareVersion(shop, version);
      shop.restartApplication();
      shop.addRoute("/", exchange -> sendMarkedResponse(exchange, 200, version, version));

      assertThat(shop.sendInbound("GET /constant/version").body()).isEqualTo(version);
      shop.fetchUntilHit("/constant/version");
    }
  }

  /** The sidecar cannot tell a server behind another proxy from a worker of the same process. */
  @Test
  void cachesOnlyTheDeclaredVersionOfWorkersBehindOneSocket() throws Exception {
    addVersionRoute(shop);
    assertThat(shop.fetchUntilHit("/constant/version")).isEqualTo("1");
    for (String version : List.of("2", "1", "3")) {
      declareVersion(shop, version);
      assertMisses(shop, workerVersion.get());

      workerVersion.set(version);
      assertThat(shop.fetchUntilHit("/constant/version")).isEqualTo(version);
    }
  }

  @Test
  void declarationWaitsUntilCallersHaveDroppedTheirResults() throws Exception {
    addVersionRoute(shop);
    declareVersion(shop, "1");
    assertThat(store.callUntilCached("calculator-0", GET_TOTAL, new Order(3))).endsWith(" 3");
    var resumed = new CompletableFuture<Boolean>();
    var declaration = new FutureTask<>(() -> sendDeclaration(shop, "2"));
    try {
      var paused = new CompletableFuture<Boolean>();
      var caller = store.getInstance("calculator-0");
      // The filter runs on the caller's event loop.
      var _ = caller.clearCache(_ -> paused.complete(true) && !resumed.join());
      paused.join();
      Thread.startVirtualThread(declaration);

      assertThatThrownBy(() -> declaration.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
    } finally {
      resumed.complete(true);
    }

    assertThat(declaration.get().statusCode()).isEqualTo(200);
    workerVersion.set("2");
    assertThat(store.call("calculator-0", GET_TOTAL, new Order(3))).endsWith(" 6");
  }

  @Test
  void runThatOverlapsADeclarationOfItsOwnVersionIsNotSaved() throws Exception {
    var started = new CompletableFuture<Boolean>();
    var resumed = new CompletableFuture<Boolean>();
    shop.addRoute(
        "/",
        exchange ->
            sendResponse(exchange, 200, started.complete(true) && resumed.join() ? "old" : "new"));
    declareVersion(shop, "1");
    var read = new FutureTask<>(() -> shop.sendInbound("GET /constant/page"));
    Thread.startVirtualThread(read);
    started.join();

    declareVersion(shop, "1");
    resumed.complete(true);

    assertThat(read.get().body()).isEqualTo("old");
    assertThat(shop.fetchUntilHit("/constant/page")).isEqualTo("new");
  }

  @Test
  void restartedSidecarCachesOnlyTheLastDeclaredVersion() throws Exception {
    addVersionRoute(shop);
    declareVersion(shop, "2");

    shop.restartSidecar();

    assertMisses(shop, "1");
    workerVersion.set("2");
    assertThat(shop.fetchUntilHit("/constant/version")).isEqualTo("2");
  }

  @Test
  void withoutAStoreARestartedSidecarNeedsAnotherDeclaration(@TempDir Path directory)
      throws Exception {
    try (var cluster = new StoreCluster(directory, 0, Map.of("calculator", 1), Map.of(), _ -> {});
        var sidecar = new TestSidecar(cluster, Map.of())) {
      addVersionRoute(sidecar);
      long startNs = System.nanoTime();
      sidecar.restartSidecar();
      assertMisses(sidecar, "1");

      declareVersion(sidecar, "1");

      // Until then, an unreachable caller may serve the results of the previous process.
      assertThat(System.nanoTime() - startNs)
          .isGreaterThanOrEqualTo(LeaseSettings.VERSION_1_DEFAULT.leaseDurationNs());
      assertThat(sidecar.fetchUntilHit("/constant/version")).isEqualTo("1");
    }
  }

  @Test
  void instancesHaveSeparateVersions() throws Exception {
    List<InstanceConfig> instances =
        List.of(TestSidecar.createInstance(0), TestSidecar.createInstance(1));
    try (var first = new TestSidecar(store, Map.of(), 0, instances);
        var second = new TestSidecar(store, Map.of(), 1, instances)) {
      addVersionRoute(first);
      second.addRoute("/", exchange -> sendMarkedResponse(exchange, 200, "2", "2"));
      first.fetchUntilHit("/constant/version");

      declareVersion(second, "2");

      assertThat(second.fetchUntilHit("/constant/version")).isEqualTo("2");
      assertThat(first.fetchUntilHit("/constant/version")).isEqualTo("1");
      first.restartSidecar();
      assertThat(first.fetchUntilHit("/constant/version")).isEqualTo("1");
    }
  }

  @Test
  void refusesAnInvalidDeclaration() throws Exception {
    addVersionRoute(shop);
    for (String version : List.of("", "a%20b", "a/b", "a,b", "%0d%0a", "%C3%A9", "x".repeat(129))) {
      HttpResponse<String> response = sendDeclaration(shop, version);
      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("1 to 128 characters");
    }
    assertThat(sendDeclaration(shop, "2?a=b").statusCode()).isEqualTo(400);
    assertThat(shop.sendOutbound("GET /version/2", "", null).statusCode()).isEqualTo(405);
    assertThat(shop.fetchUntilHit("/constant/version")).isEqualTo("1");

    workerVersion.set("v1.2.3+build:7");
    declareVersion(shop, workerVersion.get());
    assertThat(shop.fetchUntilHit("/constant/version")).isEqualTo(workerVersion.get());
  }

  @Test
  void markerReachesNeitherAClientNorTheApplication() throws Exception {
    shop.addRoute("/constant/marked", exchange -> sendResponse(exchange, 200, "text"));
    shop.addRoute("/unlisted", exchange -> sendResponse(exchange, 200, "text"));
    shop.addRoute(
        "/constant/echo",
        exchange ->
            sendMarkedResponse(
                exchange, 200, "text", exchange.getRequestHeaders().getFirst("Pulse-Cacheable")));
    shop.fetchUntilHit("/constant/marked");
    String applicationUrl = "http://127.0.0.1:" + shop.application.getAddress().getPort();

    assertThat(
            List.of(
                shop.sendInbound("GET /constant/marked"),
                shop.sendInbound("GET /unlisted"),
                shop.sendInbound("POST /unlisted"),
                shop.sendOutbound("GET /http://shop/constant/marked", "", "none"),
                shop.sendOutbound("GET /" + applicationUrl + "/unlisted", "", "none")))
        .allMatch(response -> response.body().equals("text"))
        .allMatch(response -> response.headers().allValues("Pulse-Cacheable").isEmpty());
    assertThat(getCacheStatus(shop.sendInbound("GET /constant/echo", "Pulse-Cacheable", "1")))
        .endsWith(UNMARKED);
  }

  @Test
  void removesTheMarkerThatAnEarlierSidecarPassesOn() {
    var body = ByteBuffer.wrap(new byte[] {'\r', '\n', 7});
    var other = Map.entry("X-Pulse-Cacheable", "1");
    HttpMessage marked =
        HttpMessage.createResponse(200, List.of(Map.entry("pulse-cacheable", "1"), other), body);

    HttpMessage response = Messages.removeMarker(marked);

    assertThat(response.getHeaders()).containsExactly(other);
    assertThat(response.getBody()).containsExactly('\r', '\n', 7);
  }

  @Test
  void grantsNoLongerLeaseThanASuccessorAwaits() throws Exception {
    var settings = Map.of("lease", Map.of("duration", "16s"));
    try (var sidecar =
        new TestSidecar(store, Map.of(), settings, 0, List.of(TestSidecar.createInstance(0)))) {
      assertThat(sidecar.sidecar.getNode().getConfig().lease().leaseDurationNs())
          .isEqualTo(LeaseSettings.DEFAULT.getPredecessorLeaseNs());
    }
  }

  @Test
  @ExpectedToFail(
      value = "The sidecar cannot see an input that bypasses its proxy",
      withExceptions = AssertionError.class)
  void noticesAChangedFile(@TempDir Path directory) throws Exception {
    cacheAndChangeFile(shop, directory);

    assertThat(shop.sendInbound("GET /cached/page").body()).isEqualTo("new");
  }

  @Test
  void lifetimeEndsTheOutputOfAnUndeclaredInput(@TempDir Path directory) throws Exception {
    var settings = Map.of("trusted_result_lifetime", "3s");
    try (var sidecar =
        new TestSidecar(store, Map.of(), settings, 0, List.of(TestSidecar.createInstance(0)))) {
      cacheAndChangeFile(sidecar, directory);

      Thread.sleep(3000);

      assertThat(sidecar.sendInbound("GET /cached/page").body()).isEqualTo("new");
    }
  }

  /** The sidecar cannot observe a file. The next declaration bounds the stale output. */
  @Test
  void declarationEndsTheOutputOfAnUndeclaredInput(@TempDir Path directory) throws Exception {
    cacheAndChangeFile(shop, directory);
    declareVersion(shop, "1");

    assertThat(shop.sendInbound("GET /cached/page").body()).isEqualTo("new");
  }

  private static void cacheAndChangeFile(TestSidecar sidecar, Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("template"), "old");
    sidecar.addRoute(
        "/",
        exchange -> {
          sidecar.sendOutbound("GET /store/price?key=[1]", "", getToken(exchange));
          sendResponse(exchange, 200, Files.readString(file));
        });
    assertThat(sidecar.fetchUntilHit("/cached/page")).isEqualTo("old");
    Files.writeString(file, "new");
  }

  private void addVersionRoute(TestSidecar sidecar) {
    sidecar.addRoute(
        "/",
        exchange -> {
          if (exchange.getRequestURI().getPath().startsWith("/cached/")) {
            sidecar.sendOutbound("GET /store/price?key=[1]", "", getToken(exchange));
          }
          String version = workerVersion.get();
          sendMarkedResponse(exchange, 200, version, version);
        });
  }

  private static void assertMisses(TestSidecar sidecar, String expectedBody) throws IOException {
    for (int index = 0; index < 20; index++) {
      HttpResponse<String> response = sidecar.sendInbound("GET /constant/version");
      assertThat(response.body()).isEqualTo(expectedBody);
      assertThat(getCacheStatus(response)).endsWith(UNMARKED);
    }
  }

  private static void declareVersion(TestSidecar sidecar, String version) throws IOException {
    assertThat(sendDeclaration(sidecar, version).statusCode()).isEqualTo(200);
  }

  private static HttpResponse<String> sendDeclaration(TestSidecar sidecar, String version)
      throws IOException {
    return sidecar.sendOutbound("PUT /version/" + version, "", null);
  }
}
