package dev.pulsecache.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** Compares the page's figures with known traffic on a cluster of real processes. */
public class LiveClusterTest extends BrowserTestBase {
  private static final int CART_COUNT = 100;
  private static final int BURST_WRITE_COUNT = 200;

  /** A cart runs three handlers without the cache, and every cart holds the price "milk". */
  public static final class Shop implements Application {
    record Cart(int user) {}

    record Price(String product, int cents) {}

    @Override
    public void register(Registry registry) {
      var prices = Table.of("prices", Integer.class);
      var getPrice = ReadEndpoint.of("pricing.get_price", String.class, Integer.class);
      var getTotal = ReadEndpoint.of("cart.get_total", Cart.class, Integer.class);
      registry.addRead(
          getPrice, (context, product) -> context.getStore().get(prices.getKey(product)).orElse(0));
      registry.addRead(getTotal, (context, _) -> context.call(getPrice, "milk"));
      registry.addRead(
          ReadEndpoint.of("gateway.get_cart", Cart.class, Integer.class),
          (context, cart) -> context.call(getTotal, cart));
      registry.addRead(
          ReadEndpoint.of("gateway.sleep", Integer.class, Integer.class),
          (_, durationMs) -> {
            Thread.sleep(durationMs);
            return durationMs;
          });
      registry.addRead(
          ReadEndpoint.of("gateway.echo", Integer.class, Integer.class), (_, value) -> value);
      registry.addRead(
          ReadEndpoint.of("gateway.get_shadowed", Integer.class, Integer.class),
          (_, value) -> value);
      registry.addTrustedCalls("java.time.Instant.now"); // It only computes the offer's expiry.
      registry.addRead(
          ReadEndpoint.of("gateway.get_offer", Integer.class, Integer.class),
          (context, value) -> {
            context.expireAt(Instant.now().plusMillis(20));
            return value;
          });
      registry.addRead(
          ReadEndpoint.of("gateway.get_image", Integer.class, String.class),
          (_, _) -> "x".repeat(400_000));
      registry.addWrite(
          WriteEndpoint.of("gateway.set_price", Price.class, Integer.class),
          (context, price) -> {
            context.getStore().put(prices.getKey(price.product()), price.cents());
            return price.cents();
          });
    }
  }

  private final AtomicInteger lastCents = new AtomicInteger();

  @AutoClose private final GatewayClient client = new GatewayClient();

  @AutoClose private LocalCluster cluster;

  @Test
  void showsTheFiguresOfKnownTraffic() throws Exception {
    String file =
        """
        application: {class: "%s"}
        audit_sample_rate: 0
        request_timeout: 2s
        lease: {duration: 4s} # A stall of the test machine must not suspend results.
        memory: {results: 1MiB}
        cache_modes: {gateway.get_shadowed: shadow}
        services: {gateway: {entry: true}, cart: {}, pricing: {}}
        store: {shards: 1}
        """
            .formatted(Shop.class.getName());
    cluster = LocalCluster.startOwned(null, ClusterFile.parse(file), LaunchOptions.DEFAULT);
    waitUntil(() -> assertThat(setPrice("bread").join().statusCode()).isEqualTo(200));
    waitUntilCartsHit();
    try (var dashboard =
        new DashboardServer(
            "shop", cluster.getConfig()::getProcesses, cluster.getAdminClient(), 0)) {
      browser.get(dashboard.getUrl());
      checkSavedCalls();
      checkHotKeys();
      checkMissCauses();
      checkAwaitedProcess();
      checkSwitchedOffEndpoint();
      checkTimeouts();
      checkStoreOutage();
    }
  }

  private void checkAwaitedProcess() throws Exception {
    waitUntilCartsHit();
    cluster.pauseProcess("pricing-0");
    setPrice("milk").join();
    waitUntil(
        () ->
            assertThat(getText("incidents"))
                .contains("Writes waited for the lease of a process: pricing-0"));
    cluster.resumeProcess("pricing-0");
    waitUntilCartsHit();
  }

  private void checkTimeouts() {
    waitUntil(
        () -> {
          sendRequest("GET", "sleep?value=0").join();
          assertThat(sendRequest("GET", "sleep?value=10000").join().statusCode()).isEqualTo(504);
          assertThat(getCells("endpoints", "gateway.sleep").get(5)).matches("≤[\\d.]+ s");
        });
  }

  private void checkSavedCalls() {
    waitUntil(
        () -> {
          readCarts();
          assertThat(getCells("endpoints", "gateway.get_cart")).contains("on", "100%", "hit");
          List<String> headlines = getText("totals").lines().toList();
          assertThat(headlines).contains("100% of calls at all levels");
          assertThat(parseRate(headlines.get(headlines.indexOf("Calls saved") + 1)))
              .isCloseTo(
                  3 * parseRate(headlines.get(headlines.indexOf("Requests") + 1)),
                  withinPercentage(3));
        });
  }

  private void checkHotKeys() {
    waitUntilCartsHit();
    setPrice("milk").join();
    waitUntil(
        () ->
            assertThat(getCells("hot-keys", "milk").get(2))
                .isEqualTo(String.valueOf(1 + 2 * CART_COUNT)));

    // The leader commits these in a few batches. The window is 10 to 11 s long.
    var writes = IntStream.range(0, BURST_WRITE_COUNT).mapToObj(_ -> setPrice("eggs")).toList();
    long writeCount = writes.stream().filter(write -> write.join().statusCode() == 200).count();
    waitUntil(
        () ->
            assertThat(parseRate(getCells("hot-keys", "eggs").get(1)))
                .isCloseTo(writeCount / 10.5, withinPercentage(6)));
  }

  private void checkMissCauses() {
    waitUntil(
        () -> {
          setPrice("milk").join();
          Stream.of(
                  "get_cart?user=0",
                  "get_offer?value=0",
                  "get_shadowed?value=0",
                  "echo?value=" + lastCents.get())
              .forEach(target -> sendRequest("GET", target).join());
          assertThat(getCauses("gateway.echo")).matches("new \\S+");
          assertThat(getCauses("gateway.get_offer")).startsWith("expired");
          assertThat(getCauses("gateway.get_shadowed")).matches("shadow \\S+");
          assertThat(
                  Stream.of("pricing.get_price", "cart.get_total", "gateway.get_cart")
                      .map(LiveClusterTest::getCauses))
              .allMatch(causes -> causes.matches("written \\S+ \\(top key: prices\\[milk]\\)"));
        });
    assertThat(getText("glossary")).contains("expired: its expiry had passed");
    // The budget holds two of the images.
    waitUntil(
        () -> {
          IntStream.range(0, 4)
              .forEach(index -> sendRequest("GET", "get_image?value=" + index).join());
          assertThat(getCauses("gateway.get_image")).startsWith("evicted");
        });
  }

  private static String getCauses(String endpoint) {
    return getCells("endpoints", endpoint).getLast();
  }

  private void checkSwitchedOffEndpoint() {
    cluster
        .getAdminClient()
        .postJson(
            cluster.getConfig().getProcess("cart-0").adminAddress(),
            CacheRoutes.MODES_PATH,
            new CacheRoutes.ModeChange("cart.get_total", CacheMode.OFF),
            CacheRoutes.EndpointStates.class)
        .join();
    waitUntil(
        () -> {
          readCarts();
          assertThat(getText("alerts")).contains("Caching is off: cart.get_total");
          assertThat(getCells("endpoints", "cart.get_total")).contains("off");
          assertThat(getCells("endpoints", "gateway.get_cart").getLast()).contains("disabled");
          // Of each cart's three runs, only that of pricing is saved.
          assertThat(getText("charts"))
              .contains("hit rate 0%")
              .containsPattern("calls saved 3[2-4]%");
        });
  }

  private void checkStoreOutage() throws Exception {
    cluster.killProcess("store-0-0");
    cluster.killProcess("store-0-1");
    waitUntil(
        () -> {
          setPrice("milk").join();
          assertThat(getText("alerts"))
              .containsPattern("No quorum since \\d\\d:\\d\\d:\\d\\d: shard 0")
              .containsPattern("Requests failing since .*gateway.set_price");
          assertThat(getCells("endpoints", "gateway.set_price").getLast())
              .containsPattern("50[34] ");
        });
    assertThat(browser.findElements(By.className("failed")))
        .map(node -> node.getDomAttribute("data-name"))
        .containsExactly("$store");
  }

  private void waitUntilCartsHit() {
    waitUntil(() -> assertThat(readCarts()).containsOnly("pulse; hit"));
  }

  /** Returns the cache status of each cart. */
  private List<String> readCarts() {
    return IntStream.range(0, CART_COUNT)
        .mapToObj(user -> sendRequest("GET", "get_cart?user=" + user).join())
        .map(response -> response.headers().firstValue("Cache-Status").orElse(""))
        .toList();
  }

  private CompletableFuture<HttpResponse<Void>> setPrice(String product) {
    return sendRequest(
        "POST", "set_price?product=" + product + "&cents=" + lastCents.incrementAndGet());
  }

  private CompletableFuture<HttpResponse<Void>> sendRequest(String method, String target) {
    var gateway = (InstanceConfig) cluster.getConfig().getProcess("gateway-0");
    return client.sendRequest(gateway, method, target);
  }

  private static double parseRate(String text) {
    assertThat(text).matches("[0-9.]+K?(/s)?");
    return Double.parseDouble(text.replace("/s", "").replace("K", "E3"));
  }
}
