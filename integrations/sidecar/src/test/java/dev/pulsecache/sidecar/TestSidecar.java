package dev.pulsecache.sidecar;

import static dev.pulsecache.config.PortAllocator.allocateAddress;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The entry service "shop": a sidecar, and an application whose routes the test adds. The
 * application has declared {@link #VERSION}.
 */
final class TestSidecar implements AutoCloseable {
  static final String VERSION = "1";

  HttpServer application = HttpServer.create(allocateAddress().toSocketAddress(), 0);
  final Address proxyAddress = allocateAddress();
  final Address httpAddress;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final IoLoop loop = new EpollLoop("shop-0");
  private final InstanceConfig instance;
  Sidecar sidecar;

  TestSidecar(StoreCluster store, Map<String, ?> extraSettings) throws IOException {
    this(store, extraSettings, 0, List.of(createInstance(0)));
  }

  /** Starts the instance at {@code index} of a service that has several. */
  TestSidecar(
      StoreCluster store, Map<String, ?> extraSettings, int index, List<InstanceConfig> instances)
      throws IOException {
    this(store, extraSettings, Map.of(), index, instances);
  }

  TestSidecar(
      StoreCluster store,
      Map<String, ?> extraSettings,
      Map<String, ?> clusterSettings,
      int index,
      List<InstanceConfig> instances)
      throws IOException {
    application.setExecutor(Thread::startVirtualThread);
    application.start();
    instance = instances.get(index);
    httpAddress = instance.httpAddress();
    Map<String, Object> settings = new HashMap<>(extraSettings);
    // The sidecar adds its index to both ports.
    settings.putIfAbsent("application_port", application.getAddress().getPort() - index);
    settings.put("proxy_port", proxyAddress.port() - index);
    settings.put("cacheable", List.of("/cached/**"));
    settings.put("constant", List.of("/constant/**"));
    List<ProcessConfig> processes = new ArrayList<>(store.getConfig().getProcesses());
    processes.addAll(instances);
    Map<String, Object> cluster = new HashMap<>(clusterSettings);
    cluster.put("request_timeout", "60s");
    // Tests tell a hit from a run by random bodies, for which a sampled audit would stop caching.
    cluster.putIfAbsent("audit_sample_rate", 0);
    cluster.putIfAbsent("security", Map.of("allow_plaintext", true));
    // No instance listens at the address of the service "discovered".
    var dns =
        Map.of(
            "name",
            "127.0.0.1",
            "link_port",
            allocateAddress().port(),
            "admin_port",
            allocateAddress().port());
    cluster.put(
        "services",
        Map.of(
            "shop",
            Map.of("entry", true, "sidecar", settings),
            "calculator",
            Map.of(),
            "discovered",
            Map.of("dns", dns)));
    var file = ClusterFile.of(cluster);
    sidecar =
        new Sidecar(loop, file.withProcesses(processes).getConfig(), instance, NodeOptions.DEFAULT);
    store.getInstance("calculator-0").updateConfig(sidecar.getNode().getConfig());
    // The instance has no predecessor whose leases a whole declaration would have to wait for.
    sidecar.version.replaceVersion(VERSION).join();
  }

  /** Replaces the sidecar, while the application keeps running and declares nothing. */
  void restartSidecar() throws IOException {
    sidecar.close();
    sidecar = new Sidecar(loop, sidecar.getNode().getConfig(), instance, NodeOptions.DEFAULT);
  }

  static InstanceConfig createInstance(int index) throws IOException {
    return new InstanceConfig(
        "shop-" + index, "shop", allocateAddress(), allocateAddress(), allocateAddress());
  }

  void waitForReadiness(boolean expected) {
    await().atMost(StoreCluster.TIMEOUT).until(() -> sidecar.isReady() == expected);
  }

  void addRoute(String path, HttpHandler handler) {
    application.createContext(path, handler);
  }

  /** Replaces the application by one with no routes, on the same port. */
  void restartApplication() throws IOException {
    application.stop(0);
    application = HttpServer.create(application.getAddress(), 0);
    application.setExecutor(Thread::startVirtualThread);
    application.start();
  }

  /** Adds a route that responds with 200, and the status and body of one outbound operation. */
  void addRelay(String path, String outboundRequest) {
    addRoute(
        path,
        exchange -> {
          var response = sendOutbound(outboundRequest, "", getToken(exchange));
          sendResponse(exchange, 200, response.statusCode() + " " + response.body());
        });
  }

  /** Sends "METHOD /target" as a client of the service. */
  HttpResponse<String> sendInbound(String request, String... headers) throws IOException {
    return sendRequest(httpAddress, request, "", headers);
  }

  /** Sends "METHOD /target" as the application, without the context header if token is null. */
  HttpResponse<String> sendOutbound(String request, String body, String token) throws IOException {
    return token == null
        ? sendRequest(proxyAddress, request, body)
        : sendRequest(proxyAddress, request, body, "Pulse-Context", token);
  }

  String fetchUntilHit(String target, String... headers) {
    return await()
        .atMost(StoreCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .until(
            () -> sendInbound("GET " + target, headers),
            response -> getCacheStatus(response).equals("pulse; hit"))
        .body();
  }

  static String getCacheStatus(HttpResponse<?> response) {
    return response.headers().firstValue("Cache-Status").orElseThrow();
  }

  static String getToken(HttpExchange exchange) {
    return exchange.getRequestHeaders().getFirst("Pulse-Context");
  }

  static void sendResponse(HttpExchange exchange, int statusCode, String body) throws IOException {
    sendMarkedResponse(exchange, statusCode, body, VERSION);
  }

  /** Sends no marker if {@code version} is null. */
  static void sendMarkedResponse(HttpExchange exchange, int statusCode, String body, String version)
      throws IOException {
    try (exchange) {
      if (version != null) {
        exchange.getResponseHeaders().set("Pulse-Cacheable", version);
      }
      exchange.sendResponseHeaders(statusCode, body.isEmpty() ? -1 : 0);
      if (!body.isEmpty()) {
        exchange.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }

  HttpResponse<String> sendRequest(Address address, String request, String body, String... headers)
      throws IOException {
    String[] parts = request.replace("\"", "%22").split(" ", 2);
    var builder =
        HttpRequest.newBuilder(URI.create("http://" + address + parts[1]))
            .method(parts[0], HttpRequest.BodyPublishers.ofString(body));
    try {
      return client.send(
          (headers.length == 0 ? builder : builder.headers(headers)).build(),
          HttpResponse.BodyHandlers.ofString());
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
    sidecar.close();
    loop.close();
    application.stop(0);
  }
}
