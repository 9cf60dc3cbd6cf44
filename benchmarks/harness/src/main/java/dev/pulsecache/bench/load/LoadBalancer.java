package dev.pulsecache.bench.load;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.http.AdminClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Gives a {@link GatewaySelector} the healthy instances of the entry service. An instance is
 * healthy if its last {@code /readyz} probe succeeded and no connection attempt has failed since.
 * Thread-safe.
 */
final class LoadBalancer implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final long PROBE_INTERVAL_MS = 250;
  private static final int MAX_PROBES_PER_S = 256;

  final GatewaySelector selector;
  final BalancerPartitions partitions;

  private final Supplier<ClusterConfig> configSource;
  private final String serviceName;
  private final AdminClient adminClient;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Set<Address> pendingProbes = ConcurrentHashMap.newKeySet();
  private final Set<Address> unhealthyAddresses = new HashSet<>();

  LoadBalancer(
      Supplier<ClusterConfig> configSource,
      String serviceName,
      Balancing balancing,
      BalancerPartitions partitions) {
    this.partitions = partitions;
    this.selector = new GatewaySelector(balancing, System::nanoTime);
    this.configSource = configSource;
    this.serviceName = serviceName;
    adminClient = new AdminClient(configSource.get(), PROBE_TIMEOUT);
    updateCandidates();
    long intervalMs = Math.max(PROBE_INTERVAL_MS, 1000L * getGatewayCount() / MAX_PROBES_PER_S);
    var _ = timer.scheduleAtFixedRate(this::sendProbes, 0, intervalMs, TimeUnit.MILLISECONDS);
  }

  int getGatewayCount() {
    return getInstances().size();
  }

  synchronized void setHealth(Address address, boolean isHealthy) {
    if (isHealthy ? unhealthyAddresses.remove(address) : unhealthyAddresses.add(address)) {
      updateCandidates();
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    adminClient.close();
  }

  private void sendProbes() {
    updateCandidates();
    for (InstanceConfig instance : getInstances()) {
      Address address = Objects.requireNonNull(instance.httpAddress());
      if (pendingProbes.add(address)) {
        var _ =
            probeGateway(instance, address)
                .thenAccept(
                    isReady -> {
                      setHealth(address, isReady);
                      pendingProbes.remove(address);
                    });
      }
    }
  }

  private CompletableFuture<Boolean> probeGateway(InstanceConfig instance, Address address) {
    return partitions.isUnreachable(address)
        ? new CompletableFuture<Boolean>()
            .completeOnTimeout(false, PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        : adminClient.isReady(instance.adminAddress());
  }

  private synchronized void updateCandidates() {
    selector.setGateways(getInstances().stream().map(this::getStatus).toList());
  }

  private GatewayStatus getStatus(InstanceConfig instance) {
    Address address = Objects.requireNonNull(instance.httpAddress());
    return new GatewayStatus(address, instance.zone(), !unhealthyAddresses.contains(address));
  }

  private List<InstanceConfig> getInstances() {
    return Objects.requireNonNull(configSource.get().services().get(serviceName)).instances();
  }
}
