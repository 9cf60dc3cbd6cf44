package dev.pulsecache.dashboard;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.runtime.Meters;
import dev.pulsecache.transport.ChannelFactory;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** A dashboard over real admin servers whose meters the test defines. */
final class StubCluster implements AutoCloseable {
  final List<ProcessConfig> processes = new CopyOnWriteArrayList<>();
  private final Map<String, AdminServer> serversById = new HashMap<>();
  final AdminClient client =
      new AdminClient(
          ClusterFile.parse("{application: {class: Unused}, services: {gateway: {entry: true}}}")
              .getConfig(),
          Duration.ofMinutes(1));

  /** While a test holds this lock, the dashboard answers no request for its state. */
  final Lock pollLock = new ReentrantLock();

  private final DashboardServer dashboard =
      new DashboardServer("shop", this::listProcesses, client, 0);

  StubCluster() throws IOException {}

  private List<ProcessConfig> listProcesses() {
    pollLock.lock();
    try {
      return processes;
    } finally {
      pollLock.unlock();
    }
  }

  String getUrl() {
    return dashboard.getUrl();
  }

  Meters addService(String name) throws IOException {
    return addProcess(
        address -> new InstanceConfig(name + "-0", name, address, address, null),
        List.of(),
        /* isReady= */ true);
  }

  Meters addGateway(String zone) throws IOException {
    return addGateway(zone, /* isReady= */ true);
  }

  Meters addGateway(String zone, boolean isReady) throws IOException {
    return addProcess(
        address ->
            new InstanceConfig("gateway-" + zone, "gateway", address, address, address, zone),
        List.of(),
        isReady);
  }

  void addReplica(CacheRoutes.HotKeyReport hotKey) throws IOException {
    addProcess(
            address -> new ReplicaConfig("store-0", 0, address, address, address, Path.of("")),
            List.of(hotKey),
            /* isReady= */ true)
        .addGauge("store.leader", () -> 1);
  }

  void stopProcess(String id) {
    serversById.remove(id).close();
  }

  private Meters addProcess(
      Function<Address, ProcessConfig> configFactory,
      List<CacheRoutes.HotKeyReport> hotKeys,
      boolean isReady)
      throws IOException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var server =
        new AdminServer(
            ChannelFactory.LOOPBACK,
            Address.ofLoopback(0).toSocketAddress(),
            registry,
            () -> isReady);
    server.addQuery(CacheRoutes.HOT_KEYS_PATH, _ -> hotKeys);
    ProcessConfig process = configFactory.apply(Address.ofLoopback(server.getAddress().getPort()));
    serversById.put(process.id(), server);
    processes.add(process);
    return new Meters(registry);
  }

  @Override
  public void close() {
    dashboard.close();
    client.close();
    serversById.values().forEach(AdminServer::close);
  }
}
