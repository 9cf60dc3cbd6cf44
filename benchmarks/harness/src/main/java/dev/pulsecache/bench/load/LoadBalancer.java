package dev.pulsecache.bench.load;

import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.http.AdminClient;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a healthy instance of the entry service. An instance is healthy if its last {@code
 * /readyz} probe succeeded and no connection attempt has failed since. If none is healthy, all are
 * used. Thread-safe.
 */
final class LoadBalancer implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final long PROBE_INTERVAL_MS = 250;
  private static final int MAX_PROBES_PER_S = 256;

  private final Supplier<ClusterConfig> configSource;
  private final String serviceName;
  private final AdminClient adminClient;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Set<Address> pendingProbes = ConcurrentHashMap.newKeySet();
  private final Set<Address> unhealthyAddresses = new HashSet<>();
  private final Balancing balancing;
  private volatile List<Address> candidates = List.of();

  /** Null without affinity. */
  private volatile @Nullable HashRing ring;

  LoadBalancer(Supplier<ClusterConfig> configSource, String serviceName, Balancing balancing) {
    this.balancing = balancing;
    this.configSource = configSource;
    this.serviceName = serviceName;
    adminClient = new AdminClient(configSource.get(), PROBE_TIMEOUT);
    updateCandidates();
    long intervalMs = Math.max(PROBE_INTERVAL_MS, 1000L * getGatewayCount() / MAX_PROBES_PER_S);
    var _ = timer.scheduleAtFixedRate(this::sendProbes, 0, intervalMs, TimeUnit.MILLISECONDS);
  }

  /** Returns an HTTP address, other than {@code excluded} if there is another. */
  Address chooseGateway(Invocation invocation, @Nullable Address excluded) {
    HashRing currentRing = ring;
    if (currentRing != null && invocation.arguments().size() > 0) {
      return currentRing.findOwner(
          URLEncoder.encode(invocation.arguments().get(0).toString(), StandardCharsets.US_ASCII),
          excluded);
    }
    List<Address> addresses = candidates;
    Address chosen;
    do {
      chosen = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
    } while (chosen.equals(excluded) && addresses.size() > 1);
    return chosen;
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
            adminClient
                .isReady(instance.adminAddress())
                .thenAccept(
                    isReady -> {
                      setHealth(address, isReady);
                      pendingProbes.remove(address);
                    });
      }
    }
  }

  private synchronized void updateCandidates() {
    List<Address> all =
        getInstances().stream()
            .map(instance -> Objects.requireNonNull(instance.httpAddress()))
            .toList();
    List<Address> healthy =
        all.stream().filter(address -> !unhealthyAddresses.contains(address)).toList();
    List<Address> updated = healthy.isEmpty() ? all : healthy;
    if (balancing == Balancing.AFFINITY && !updated.equals(candidates)) {
      ring = new HashRing(updated);
    }
    candidates = updated;
  }

  private List<InstanceConfig> getInstances() {
    return Objects.requireNonNull(configSource.get().services().get(serviceName)).instances();
  }
}
