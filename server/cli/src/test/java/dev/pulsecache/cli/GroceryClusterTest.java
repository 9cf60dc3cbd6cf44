package dev.pulsecache.cli;

import static dev.pulsecache.cli.PulseCli.fetchJson;
import static dev.pulsecache.cli.PulseCli.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Operates one grocery cluster through the command line. Each test uses its own shop. */
class GroceryClusterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir static Path directory;
  private static PulseCli pulse;
  private static String firstGateway;
  private static String secondGateway;

  @BeforeAll
  static void startCluster() throws Exception {
    pulse = new PulseCli(directory);
    String text = Files.readString(Path.of(PulseCli.GROCERY_CLUSTER));
    Files.writeString(directory.resolve("cluster.yaml"), text + "request_timeout: 20s\n");
    pulse.getOutput("up", "--config", "cluster.yaml");
    firstGateway = pulse.getProcess("gateway-0").get("http_url").asString() + "/gateway/";
    secondGateway = pulse.getProcess("gateway-1").get("http_url").asString() + "/gateway/";
  }

  @AfterAll
  static void stopCluster() throws Exception {
    pulse.getOutput("down");
  }

  @Test
  void processesLoadNoBenchmarkOrDemoCode() throws Exception {
    long pid = pulse.getProcess("gateway-0").get("pid").asLong();
    List<String> command =
        List.of(Files.readString(Path.of("/proc/" + pid + "/cmdline")).split("\0"));

    try (var jar = new JarFile(command.get(command.indexOf("-cp") + 1))) {
      assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path"))
          .contains("pulse-runtime")
          .doesNotContainPattern("pulse-(bench|checker|workload|grocery|tools)");
      assertThat(jar.stream()).noneMatch(entry -> entry.getName().contains("demo"));
    }
  }

  @Test
  void invalidatesCachedCartWhenPriceChanges() throws Exception {
    fillCart(1, 10, 2);
    await().atMost(TIMEOUT).until(() -> isCartCached(1));
    assertThat(getTotalCents(1)).isEqualTo(2 * 100 + 399);

    sendWrite("set_product?shop=1&sku=milk&name=Milk&priceCents=2500");

    assertThat(getTotalCents(1)).isEqualTo(2 * 2500);
  }

  @Test
  void explainsCallAndFollowsTheOffSwitch() throws Exception {
    fillCart(20, 10, 1);
    // Only a promoted item reaches the stock service on both arms of the diamond.
    sendWrite("set_promotion?shop=20&sku=milk&discountPercent=25&endTime=2100-01-01T00:00:00Z");
    await().atMost(TIMEOUT).until(() -> isCartCached(20));
    assertThat(pulse.getOutput("explain", "--instance", "gateway-1", getCartUrl(20)))
        .contains("[gateway-1]: cached\n", "[basket_pricing-0]: cached", "[20, milk]", "see above");

    assertThat(pulse.getOutput("cache", "off", "promotions")).contains(": off (instances: 1)");
    assertThat(pulse.getOutput("explain", getCartUrl(20))).contains("not cached");
    assertThat(isCartCached(20)).isFalse();

    assertThat(pulse.getOutput("cache", "reset")).doesNotContain(": off");
    await().atMost(TIMEOUT).until(() -> isCartCached(20));
    assertThat(pulse.runCommand("cache", "off", "promotions.missing").exitStatus()).isEqualTo(2);
    assertThat(pulse.runCommand("explain", "/gateway/get_cart?shop=x").exitStatus()).isEqualTo(2);
  }

  @Test
  void servesDashboardWithCallGraphAndHotKeys() throws Exception {
    fillCart(21, 10, 1);
    Process dashboard = pulse.createCommand("dashboard", "--port", "0").start();
    try {
      String url = dashboard.inputReader().readLine().split(" ", -1)[1];
      var priceCents = new AtomicInteger(100);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(isCartCached(21)).isTrue();
                sendWrite(
                    "set_product?shop=21&sku=milk&name=Milk&priceCents="
                        + priceCents.incrementAndGet());
                JsonNode state = fetchJson("GET", url + "state");
                assertThat(state.get("edges").values())
                    .map(
                        edge -> edge.get("caller").asString() + " " + edge.get("callee").asString())
                    .contains("gateway cart_view", "store_db $store");
                assertThat(state.get("hotKeys").values())
                    .anyMatch(
                        hotKey ->
                            hotKey.get("key").asString().endsWith("[21, milk]")
                                && hotKey.get("fanOut").asDouble() > 0);
              });
    } finally {
      dashboard.destroy();
    }
  }

  @Test
  void endsPromotionWithoutWrite() throws Exception {
    fillCart(2, 10, 1);
    String promotion = "set_promotion?shop=2&sku=milk&discountPercent=25&endTime=";
    sendWrite(promotion + Instant.now().plusSeconds(3600));
    assertThat(getTotalCents(2)).isEqualTo(75 + 399);

    Instant endTime = Instant.now().plusSeconds(2);
    sendWrite(promotion + endTime);
    while (Instant.now().isBefore(endTime)) {
      assertThat(getTotalCents(2)).isIn(75 + 399, 100 + 399);
      Thread.sleep(20);
    }

    assertThat(getTotalCents(2)).isEqualTo(100 + 399);
  }

  @Test
  void placesOrderOnceAndNeverOversells() throws Exception {
    fillCart(3, 3, 2);

    JsonNode order = sendWrite("place_order?shop=3&customer=ada&order=1");
    assertThat(order.get("totalCents").asInt()).isEqualTo(2 * 100 + 399);
    assertThat(sendWrite("place_order?shop=3&customer=ada&order=1")).isEqualTo(order);
    assertThat(getTotalCents(3)).isZero();

    sendWrite("set_quantity?shop=3&customer=ada&sku=milk&quantity=2");
    var rejection = sendRequest("POST", firstGateway + "place_order?shop=3&customer=ada&order=2");
    assertThat(rejection.statusCode()).isEqualTo(409);
    assertThat(rejection.body()).contains("only 1 of milk in stock");
    assertThat(fetchJson("GET", getCartUrl(3)).at("/lines/0/availability").asString())
        .isEqualTo("LOW_STOCK");
  }

  @Test
  void restartsStoppedAndKilledProcessesAtTheirAddresses() throws Exception {
    fillCart(4, 10, 1);
    JsonNode original = pulse.getProcess("gateway-1");

    pulse.getOutput("stop", "gateway-1");
    assertThat(pulse.getProcess("gateway-1").get("ready").asBoolean()).isFalse();
    pulse.getOutput("start", "gateway-1");
    JsonNode restarted = pulse.getProcess("gateway-1");
    assertThat(restarted.get("pid")).isNotEqualTo(original.get("pid"));
    assertThat(restarted.get("http_url")).isEqualTo(original.get("http_url"));

    ProcessHandle.of(restarted.get("pid").asLong()).orElseThrow().destroyForcibly();
    await().atMost(TIMEOUT).until(() -> pulse.getProcess("gateway-1").get("pid").isNull());
    pulse.getOutput("up", "--config", "cluster.yaml");
    assertThat(getTotalCents(4)).isEqualTo(100 + 399);
  }

  @Test
  void keepsDataAcrossDownAndUp() throws Exception {
    fillCart(5, 10, 3);
    Files.writeString(directory.resolve("resharded.yaml"), "store: {shards: 2}");

    pulse.getOutput("down");
    assertThat(pulse.getProcesses()).hasSize(11).allMatch(process -> process.get("pid").isNull());
    assertThat(pulse.runCommand("up", "--config", "resharded.yaml").errorOutput())
        .contains("store.shards is 2");
    pulse.getOutput("up");

    assertThat(getTotalCents(5)).isEqualTo(3 * 100 + 399);
  }

  @Test
  void restoreReplacesRowsAndCachedResults() throws Exception {
    fillCart(30, 10, 1);
    assertThat(pulse.getOutput("store", "backup", "backup")).startsWith("Saved ");
    sendWrite("set_product?shop=30&sku=milk&name=Milk&priceCents=2500");
    await().atMost(TIMEOUT).until(() -> isCartCached(30));

    assertThat(pulse.runCommand("store", "restore", "backup").exitStatus()).isEqualTo(2);
    pulse.getOutput("store", "restore", "backup", "--replace");

    assertThat(getTotalCents(30)).isEqualTo(100 + 399);
  }

  @Test
  void refusesAnotherConfigurationWhileRunning() throws Exception {
    PulseCli.Result result = pulse.runCommand("up", "--config", PulseCli.GROCERY_CLUSTER);

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("pulse down");
  }

  private static void fillCart(int shop, int unitCount, int quantity) throws Exception {
    String item = "?shop=" + shop + "&sku=milk";
    sendWrite("set_product" + item + "&name=Milk&priceCents=100");
    sendWrite("add_stock" + item + "&unitCount=" + unitCount);
    sendWrite("set_quantity" + item + "&customer=ada&quantity=" + quantity);
  }

  private static JsonNode sendWrite(String target) throws Exception {
    return fetchJson("POST", firstGateway + target);
  }

  private static int getTotalCents(int shop) throws Exception {
    return fetchJson("GET", getCartUrl(shop)).get("totalCents").asInt();
  }

  private static boolean isCartCached(int shop) throws Exception {
    return sendRequest("GET", getCartUrl(shop))
        .headers()
        .allValues("Cache-Status")
        .contains("pulse; hit");
  }

  private static String getCartUrl(int shop) {
    return secondGateway + "get_cart?customer=ada&shop=" + shop;
  }
}
