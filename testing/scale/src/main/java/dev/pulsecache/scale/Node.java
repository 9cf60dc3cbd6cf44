package dev.pulsecache.scale;

import dev.pulsecache.bench.service.HandlerEnvironment;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.inmemory.InMemoryProcess;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.store.StoreNode;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One life of a service instance or a store replica, and the traffic that it has sent. */
final class Node implements HandlerEnvironment {
  static final String STORE = "store";

  final ProcessConfig config;
  final InMemoryProcess process;
  final TrafficCounters traffic;
  final int serviceIndex;

  /** Exactly one of these is set once the node has started. */
  @Nullable ServiceNode service;

  @Nullable StoreNode store;

  /** Whether the load balancer's last probe succeeded. */
  boolean isHealthy = true;

  private @Nullable MeterRegistry registry;

  Node(ProcessConfig config, InMemoryProcess process, SimulatedCluster cluster) {
    this.config = config;
    this.process = process;
    this.traffic = new TrafficCounters(this, cluster);
    this.serviceIndex = cluster.serviceNames.indexOf(getServiceName());
    process.setWriteObserver(traffic);
    process.setPacketObserver(traffic);
  }

  String getServiceName() {
    return config instanceof InstanceConfig instance ? instance.service() : STORE;
  }

  String getHost() {
    return config.linkAddress().host();
  }

  /** Call it inside an inspection of the process. Returns null for a follower. */
  @Nullable ManagerStats readStats() {
    return service != null
        ? service.getStats().join()
        : Objects.requireNonNull(store).getStats().join();
  }

  /** Returns the node's meters that have one of {@code names}, which must not change. */
  List<Meter> listMeters(Collection<String> names) {
    if (registry == null) {
      registry = new SimpleMeterRegistry();
      registry.config().meterFilter(MeterFilter.denyUnless(id -> names.contains(id.getName())));
      (service != null ? service : Objects.requireNonNull(store)).bindTo(registry);
    }
    return registry.getMeters();
  }

  long countHandlerRuns() {
    return service == null
        ? 0
        : service.getEndpoints().stream().mapToLong(HostedEndpoint::getHandlerRunCount).sum();
  }

  @Override
  public void consumeCpu(long durationNs) {
    process.consumeCpu(durationNs);
  }

  @Override
  public void sleep(long durationNs) {
    if (durationNs > 0) {
      process.sleep(durationNs);
    }
  }

  @Override
  public long drawRandom() {
    return process.getRandom().nextLong();
  }
}
