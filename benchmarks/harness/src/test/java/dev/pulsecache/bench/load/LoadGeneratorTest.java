package dev.pulsecache.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Two mock gateways answer with the status in the request's argument, or never for status 0. */
class LoadGeneratorTest {
  private static final int ARRIVAL_COUNT = 20;

  private final List<HttpServer> servers = new ArrayList<>();

  /** The port that received each request, by the arrival's sequence number. */
  private final Map<String, List<Integer>> portsByArrival = new ConcurrentHashMap<>();

  private Balancing balancing = Balancing.RANDOM;

  @TempDir Path directory;

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void affinitySendsOneKeyToOneGateway() throws Exception {
    balancing = Balancing.AFFINITY;
    runTraffic(30_000, "call: web.read, args: [seq % 3, 200]");

    assertThat(portsByArrival.values()).hasSize(3).allMatch(ports -> Set.copyOf(ports).size() == 1);
  }

  @ParameterizedTest
  @EnumSource
  void sendsEachFollowUpToAnotherGateway(Balancing policy) throws Exception {
    balancing = policy;
    RequestStatistics requests =
        runTraffic(
            30_000,
            "call: web.write, args: [seq, 200], follow_ups: [{call: web.read, args: [seq, 200]}]");

    assertThat(requests.getSuccessCount()).isEqualTo(2 * ARRIVAL_COUNT);
    assertThat(portsByArrival.values())
        .hasSize(ARRIVAL_COUNT)
        .allMatch(ports -> Set.copyOf(ports).size() == 2);
  }

  @Test
  void measuresLatencyFromTheDueTime() throws Exception {
    assertThat(runTraffic(30_000, "call: web.read, args: [seq, 200]").getReadLatencyMs(0))
        .isGreaterThan(8_900);
  }

  @ParameterizedTest
  @CsvSource({"read, 3", "write, 1"})
  void retriesOnlyReadsAndSkipsFollowUpsOfFailures(String method, int expectedAttemptCount)
      throws Exception {
    RequestStatistics requests =
        runTraffic(
            30_000,
            "call: web."
                + method
                + ", args: [seq, 503], follow_ups: [{call: web.read, args: [seq, 200]}]");

    assertThat(requests.getFailureCounts())
        .isEqualTo(Map.of(Failure.REFUSED, (long) ARRIVAL_COUNT));
    assertThat(portsByArrival.values())
        .hasSize(ARRIVAL_COUNT)
        .allMatch(ports -> ports.size() == expectedAttemptCount);
  }

  @Test
  void keepsSendingWhileNoRequestIsAnswered() throws Exception {
    RequestStatistics requests = runTraffic(1000, "call: web.write, args: [seq, 0]");

    assertThat(requests.getMaxInFlightCount()).isEqualTo(ARRIVAL_COUNT);
    assertThat(requests.getErrorShare()).isEqualTo(1);
  }

  /** Offers one second of traffic, on a clock that is already at ten seconds. */
  private RequestStatistics runTraffic(int timeoutMs, String mixEntry) throws Exception {
    Workload workload =
        WorkloadFile.parse(
                """
        name: test
        duration_s: 1
        client: {timeout_ms: %d, read_retries: 2, retry_after_ms: 1}
        services: {web: {instances: 2, entry: true}}
        endpoints: {web.read: {kind: read, args: [id, status]}, web.write: {kind: write, args: [id, status]}}
        streams: [{name: test, arrival: even, rate: [[0, %d], [1, %<d]], mix: [{%s}]}]
        """
                    .formatted(timeoutMs, ARRIVAL_COUNT, mixEntry),
                Overrides.NONE)
            .workload();
    ClusterConfig config =
        ClusterFile.parse("services: {web: {entry: true}}")
            .withProcesses(List.of(startGateway(), startGateway()))
            .getConfig();
    var clock = RunClock.startAfter(Duration.ofSeconds(-10));
    try (var history = new HistoryWriter(directory.resolve("history"));
        var generator =
            new LoadGenerator(
                workload, () -> config, balancing, history, clock, 1, TrafficShare.ALL)) {
      generator.runStreams(workload.streams(), 1);
      return generator.getStatistics().getWindow(0, 3600);
    }
  }

  private InstanceConfig startGateway() throws IOException {
    Address httpAddress = startServer(this::answerRequest);
    Address adminAddress =
        startServer(
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(200, -1);
              }
            });
    return new InstanceConfig(
        "web-" + servers.size(), "web", PortAllocator.allocateAddress(), adminAddress, httpAddress);
  }

  private Address startServer(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    server.start();
    servers.add(server);
    return Address.ofLoopback(server.getAddress().getPort());
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    String[] query = exchange.getRequestURI().getQuery().split("[=&]", -1);
    portsByArrival
        .computeIfAbsent(query[1], _ -> new CopyOnWriteArrayList<>())
        .add(exchange.getLocalAddress().getPort());
    int status = Integer.parseInt(query[3]);
    if (status != 0) {
      byte[] body = "{\"result\":0}".getBytes(StandardCharsets.US_ASCII);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    }
  }
}
