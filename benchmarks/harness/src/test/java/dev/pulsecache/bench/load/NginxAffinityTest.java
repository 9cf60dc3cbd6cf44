package dev.pulsecache.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.http.server.HttpLimits;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the example configuration in nginx, in front of servers that name themselves. */
class NginxAffinityTest {
  private static final Path NGINX = Path.of("/usr/sbin/nginx");
  private static final String AFFINITY_POLICY = "hash $routing_key consistent;";

  private final CompletableFuture<Address> stalledGateway = new CompletableFuture<>();
  private final Map<Address, HttpServer> gateways = new LinkedHashMap<>();
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final AtomicInteger abortedRequestCount = new AtomicInteger();
  private Address balancer;
  private Process nginx;

  @TempDir Path directory;

  private void startNginx(String policy) throws IOException {
    assumeTrue(Files.isExecutable(NGINX), "nginx is not installed");
    balancer = PortAllocator.allocateAddress();
    String config = Files.readString(Path.of("../../examples/load-balancer/nginx.conf"));
    assertThat(config).contains(policy);
    config = config.replace(AFFINITY_POLICY, policy);
    for (int port = 8081; port <= 8083; port++) {
      config = config.replace("127.0.0.1:" + port, startGateway().toString());
    }
    var localPaths = new StringBuilder("http {\naccess_log off;\n");
    for (String name : List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")) {
      localPaths.append(name).append("_temp_path ").append(name).append(";\n");
    }
    Files.writeString(
        directory.resolve("nginx.conf"),
        "daemon off; master_process off; pid nginx.pid;\n"
            + config.replace("127.0.0.1:8080", balancer.toString()).replace("http {", localPaths));
    nginx =
        new ProcessBuilder(
                NGINX.toString(), "-p", directory.toString(), "-c", "nginx.conf", "-e", "stderr")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("nginx.log").toFile())
            .start();
  }

  @AfterEach
  void stopServers() throws InterruptedException {
    client.shutdownNow();
    if (nginx != null) {
      // A single nginx process misses a SIGTERM that arrives just before its epoll_wait.
      nginx.destroyForcibly().waitFor();
    }
    gateways.values().forEach(server -> server.stop(0));
  }

  @Test
  void routesEveryRequestOfOneKeyAsTheLoadGeneratorDoes() throws Exception {
    startNginx(AFFINITY_POLICY);
    var ring = new HashRing(List.copyOf(gateways.keySet()));
    Set<Address> unkeyedGateways = new HashSet<>();
    for (int user = 0; user < 60; user++) {
      assertThat(ring.findOwner(Integer.toString(user), null))
          .isEqualTo(sendRequest(createRequest("/web/get_cart?user=" + user)))
          .isEqualTo(
              sendRequest(
                  createRequest("/web/add_item?user=" + user + "&product=7")
                      .POST(HttpRequest.BodyPublishers.noBody())))
          .isEqualTo(
              sendRequest(
                  createRequest("/web/search?query=milk").header("Pulse-Routing-Key", "" + user)));
      unkeyedGateways.add(sendRequest(createRequest("/web/get_home")));
    }
    assertThat(unkeyedGateways).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST", "PUT"})
  void movesOnlyTheKeysOfStoppedGateway(String method) throws Exception {
    startNginx(AFFINITY_POLICY);
    List<Address> remaining = new ArrayList<>(gateways.keySet());
    gateways.get(remaining.removeFirst()).stop(0);
    var ring = new HashRing(remaining);
    for (int user = 0; user < 60; user++) {
      assertThat(
              sendRequest(
                  createRequest("/web/get_cart?user=" + user)
                      .method(method, HttpRequest.BodyPublishers.ofString("{}"))))
          .isEqualTo(ring.findOwner(Integer.toString(user), null));
    }
  }

  @ParameterizedTest
  @CsvSource({"GET, 3", "POST, 1", "PATCH, 1", "PUT, 1", "DELETE, 1"})
  void repeatsOnlyReadsAfterAGatewayHasReceivedThem(String method, int expectedCount)
      throws Exception {
    startNginx(AFFINITY_POLICY);
    sendRequest(createRequest("/web/get_cart?user=1"));

    var response =
        client.send(
            createRequest("/abort?user=1")
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.discarding());

    assertThat(response.statusCode()).isIn(502, 504);
    assertThat(abortedRequestCount).hasValue(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST", "PUT"})
  void forwardsRequestsUpToTheGatewaysLimits(String method) throws Exception {
    startNginx(AFFINITY_POLICY);
    var body = HttpRequest.BodyPublishers.ofByteArray(new byte[HttpLimits.DEFAULT.maxBodyBytes()]);
    String text = "a".repeat(15_000);

    assertThat(gateways)
        .containsKey(
            sendRequest(
                createRequest("/web/upload?name=" + text)
                    .header("Cookie", text)
                    .method(method, body)));
  }

  @Test
  void leastRequestsAvoidsAGatewayThatDoesNotAnswer() throws Exception {
    startNginx("random two least_conn;");
    sendRequest(createRequest("/web/get_home"));
    var stalledResponse =
        client.sendAsync(createRequest("/stall").build(), HttpResponse.BodyHandlers.discarding());
    Address stalled = stalledGateway.get();

    Set<Address> selected = new HashSet<>();
    for (int count = 0; count < 60; count++) {
      selected.add(sendRequest(createRequest("/web/get_cart?user=1")));
    }
    stalledResponse.cancel(true);

    assertThat(selected).hasSize(2).doesNotContain(stalled);
  }

  private HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(URI.create("http://" + balancer + target));
  }

  /** Returns the gateway that answered. Waits until nginx listens. */
  private Address sendRequest(HttpRequest.Builder request) throws Exception {
    while (true) {
      try {
        return Address.parse(
            client
                .send(request.build(), HttpResponse.BodyHandlers.discarding())
                .headers()
                .firstValue("Gateway")
                .orElseThrow());
      } catch (ConnectException e) {
        assertThat(nginx.isAlive()).as(Files.readString(directory.resolve("nginx.log"))).isTrue();
        Thread.sleep(20);
      }
    }
  }

  private Address startGateway() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    Address address = Address.ofLoopback(server.getAddress().getPort());
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          if (exchange.getRequestURI().getPath().equals("/abort")) {
            abortedRequestCount.incrementAndGet();
          } else if (exchange.getRequestURI().getPath().equals("/stall")) {
            stalledGateway.complete(address);
            return;
          } else {
            exchange.getResponseHeaders().add("Gateway", address.toString());
            exchange.sendResponseHeaders(200, -1);
          }
          exchange.close();
        });
    server.start();
    gateways.put(address, server);
    return address;
  }
}
