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
  private final DashboardServer dashboard = new DashboardServer("shop", () -> processes, client, 0);

  StubCluster() throws IOException {}

  String getUrl() {
    return dashboard.getUrl();
  }

  Meters addService(String name) throws IOException {
    return addProcess(
        address -> new InstanceConfig(name + "-0", name, address, address, null), List.of());
  }

  Meters addGateway(String zone) throws IOException {
    return addProcess(
        address ->
            new InstanceConfig("gateway-" + zone, "gateway", address, address, address, zone),
        List.of());
  }

  void addReplica(CacheRoutes.HotKeyReport hotKey) throws IOException {
    addProcess(
            address -> new ReplicaConfig("store-0", 0, address, address, address, Path.of("")),
            List.of(hotKey))
        .addGauge("store.leader", () -> 1);
  }

  void stopProcess(String id) {
    serversById.remove(id).close();
  }

  private Meters addProcess(
      Function<Address, ProcessConfig> configFactory, List<CacheRoutes.HotKeyReport> hotKeys)
      throws IOException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var server =
        new AdminServer(
            ChannelFactory.LOOPBACK, Address.ofLoopback(0).toSocketAddress(), registry, () -> true);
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
