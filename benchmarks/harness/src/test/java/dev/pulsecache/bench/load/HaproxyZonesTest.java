package dev.pulsecache.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.WorkloadFile;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example configuration in HAProxy, in front of one mock gateway per zone. */
class HaproxyZonesTest {
  private static final Path HAPROXY = Path.of("/usr/sbin/haproxy");
  private static final int SHOP_COUNT = 12;
  private static final int NO_ZONE = -1;
  private static final EndpointSpec GET_PAGE =
      WorkloadFile.parse(
              """
              name: test
              duration_s: 1
              services: {web: {instances: 3, entry: true}, view: {instances: 3}}
              endpoints:
                web.get_page:
                  {kind: read, args: [user],
                   steps: [{let: "user % 12", as: shop}, {call: view.get_page, args: [shop]}, {call: view.get_login, args: [user]}]}
                view.get_page: {kind: read, args: [shop], steps: [{call: view.get_login, args: [0]}]}
                view.get_login: {kind: read, args: [user]}
              streams: [{name: reads, rate: [[0, 1], [1, 1]], mix: [{call: web.get_page, args: [seq]}]}]
              """,
              Overrides.NONE)
          .workload()
          .endpoints()
          .stream()
          .filter(endpoint -> endpoint.getName().equals("web.get_page"))
          .findFirst()
          .orElseThrow();

  private final List<HttpServer> gateways = new ArrayList<>();
  private final List<Integer> unansweredZones = new CopyOnWriteArrayList<>();
  private final HttpClient client =
      HttpClient.newBuilder()
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .build();
  private final HomeZonePolicy policy = new HomeZonePolicy(() -> 0);
  private volatile int unreadyZone = NO_ZONE;
  private volatile int refusingZone = NO_ZONE;
  private Address balancer;
  private Process haproxy;

  @BeforeEach
  void startServers(@TempDir Path directory) throws IOException {
    assumeTrue(
        Files.isExecutable(HAPROXY) || "true".equals(System.getenv("CI")),
        "haproxy is not installed");
    balancer = PortAllocator.allocateAddress();
    String config = Files.readString(Path.of("../../examples/load-balancer/haproxy.cfg"));
    for (int index = 0; index < 3; index++) {
      int zone = index;
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", exchange -> handleRequest(zone, exchange));
      server.start();
      gateways.add(server);
      config =
          config.replace(
              "127.0.0.1:808%d port 908%d".formatted(zone + 1, zone + 1),
              Address.ofLoopback(server.getAddress().getPort()).toString());
    }
    // No timeout may depend on the speed of this machine.
    config =
        config
            .replace("127.0.0.1:8080", balancer.toString())
            .replaceAll("(timeout \\w+) \\d+s", "$1 300s");
    assertThat(config).doesNotContain(" port 908");
    Path file = Files.writeString(directory.resolve("haproxy.cfg"), config);
    haproxy =
        new ProcessBuilder(HAPROXY.toString(), "-db", "-f", file.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("haproxy.log").toFile())
            .start();
    setUnreadyZone(NO_ZONE);
    waitUntil(this::assertSameZonesAsPolicy);
  }

  @AfterEach
  void stopServers() throws InterruptedException {
    client.shutdownNow();
    if (haproxy != null) {
      haproxy.destroyForcibly().waitFor();
    }
    gateways.forEach(server -> server.stop(0));
  }

  @Test
  void movesTheTenantsOfAnUnreadyZoneAsTheLoadGeneratorDoes() {
    assertThat(listUsers(1, 0, 90).map(this::selectZone)).containsOnly(1);
    assertThat(listUsers(1, 90, 100).map(this::selectZone)).containsOnly(2);

    setUnreadyZone(1);

    waitUntil(this::assertSameZonesAsPolicy);
    assertThat(listUsers(1, 0, 100).map(this::selectZone)).containsOnly(2);
    assertThat(listUsers(4, 0, 100).map(this::selectZone)).containsOnly(0);
  }

  @Test
  void returnsTheUsersOfAColdZoneGradually() {
    int earlyUser = listUsers(1, 0, 2).findFirst().orElseThrow();
    int lateUser = listUsers(1, 88, 90).findFirst().orElseThrow();
    setUnreadyZone(1);
    await()
        .during(Duration.ofSeconds(4))
        .atMost(Duration.ofMinutes(2))
        .until(() -> sendRead(earlyUser) == 2);

    setUnreadyZone(NO_ZONE);

    waitUntil(() -> assertThat(sendRead(earlyUser)).isEqualTo(1));
    waitUntil(() -> assertThat(sendRead(lateUser)).isEqualTo(2));
  }

  @Test
  void takesTheUsersBackFromAReturningZoneThatRefusesThem() {
    int user = listUsers(1, 7, 10).findFirst().orElseThrow();
    setUnreadyZone(1);
    await()
        .during(Duration.ofSeconds(4))
        .atMost(Duration.ofMinutes(2))
        .until(() -> sendRead(user) == 2);
    refusingZone = 1;

    setUnreadyZone(NO_ZONE);

    // The other tenant's requests succeed in zone 0.
    waitUntil(() -> assertThat(List.of(sendRead(user), sendRead(0))).startsWith(1));
    waitUntil(() -> assertThat(List.of(sendRead(user), sendRead(0))).startsWith(2));
  }

  @Test
  void limitsTheRequestsOfAZoneThatDoesNotAnswer() {
    int user = listUsers(1, 0, 90).findFirst().orElseThrow();
    List<Address> selected = new ArrayList<>();
    for (int count = 1; count <= 30; count++) {
      var _ =
          client.sendAsync(
              createRequest("/stall", user).build(), HttpResponse.BodyHandlers.discarding());
      int expectedCount = count;
      waitUntil(() -> assertThat(unansweredZones).hasSize(expectedCount));
      selected.add(policy.acquireGateway(createInvocation(user), null, new SplittableRandom(0)));
    }

    // The limit is 8 + 1.25 * 30 / 3.
    assertThat(Collections.frequency(unansweredZones, 1)).isLessThanOrEqualTo(21).isPositive();
    assertThat(Collections.frequency(selected, Address.ofLoopback(2))).isBetween(19, 21);
  }

  @Test
  void forwardsALargeWriteOnceAlthoughItsGatewayAborts() throws Exception {
    String text = "a".repeat(15_000);
    var request =
        HttpRequest.newBuilder(URI.create("http://" + balancer + "/abort?name=" + text))
            .header("Pulse-Tenant", "corner-shop")
            .header("Cookie", text)
            .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[4 << 20]));

    try (var newClient =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .version(HttpClient.Version.HTTP_1_1)
            .build()) {
      assertThat(
              newClient.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(502);
    }
    assertThat(unansweredZones).hasSize(1);
  }

  private static void waitUntil(ThrowingRunnable assertion) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(assertion);
  }

  private void handleRequest(int zone, HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    String path = exchange.getRequestURI().getPath();
    if (path.equals("/stall") || path.equals("/abort")) {
      unansweredZones.add(zone);
    } else {
      exchange.getResponseHeaders().add("Zone", Integer.toString(zone));
      int failingZone = path.equals("/readyz") ? unreadyZone : refusingZone;
      exchange.sendResponseHeaders(zone == failingZone ? 503 : 200, -1);
    }
    if (!path.equals("/stall")) {
      exchange.close();
    }
  }

  private void setUnreadyZone(int zone) {
    unreadyZone = zone;
    policy.setGateways(
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    new GatewayStatus(
                        Address.ofLoopback(index + 1), "zone-" + index, index != zone))
            .toList());
  }

  private static IntStream listUsers(int shop, int minPercentile, int endPercentile) {
    return IntStream.range(1, 1000)
        .map(index -> index * SHOP_COUNT + shop)
        .filter(
            user -> {
              long percentile = HashRing.computeChecksum(Integer.toString(user)) % 100;
              return percentile >= minPercentile && percentile < endPercentile;
            });
  }

  private void assertSameZonesAsPolicy() throws Exception {
    for (int user = SHOP_COUNT; user < 120; user++) {
      assertThat(sendRead(user)).as("zone of user %d", user).isEqualTo(selectZone(user));
    }
  }

  private static Invocation createInvocation(int user) {
    return new Invocation(GET_PAGE, ListValue.of(Value.of(user)));
  }

  private int selectZone(int user) {
    Address gateway = policy.acquireGateway(createInvocation(user), null, new SplittableRandom(0));
    policy.releaseGateway(gateway, /* hasFailed= */ false);
    return gateway.port() - 1;
  }

  private HttpRequest.Builder createRequest(String path, int user) {
    return HttpRequest.newBuilder(
        URI.create(
            "http://%s%s?user=%d&shop=%d".formatted(balancer, path, user, user % SHOP_COUNT)));
  }

  /** Returns the zone that answered. */
  private int sendRead(int user) throws Exception {
    return (int)
        client
            .send(
                createRequest("/web/get_page", user).build(),
                HttpResponse.BodyHandlers.discarding())
            .headers()
            .firstValueAsLong("Zone")
            .orElse(NO_ZONE);
  }
}
