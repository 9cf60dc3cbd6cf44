package dev.pulsecache.bench.load;

import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Balancing} policy to the requests of one load balancer. Thread-safe. */
public final class GatewaySelector {
  private final Balancing balancing;
  private final Map<Address, AtomicInteger> outstandingCounts = new ConcurrentHashMap<>();
  private volatile List<Address> candidates = List.of();

  /** Null without affinity. */
  private volatile @Nullable HashRing ring;

  /** Null with another policy. */
  private final @Nullable HomeZonePolicy homeZones;

  public GatewaySelector(Balancing balancing, LongSupplier clockNs) {
    this.balancing = balancing;
    this.homeZones = balancing == Balancing.HOME_ZONE ? new HomeZonePolicy(clockNs) : null;
  }

  /** Requests go to the ready ones of {@code statuses}, or to all if none is ready. */
  public synchronized void setGateways(List<GatewayStatus> statuses) {
    List<GatewayStatus> usable =
        statuses.stream().anyMatch(GatewayStatus::isReady)
            ? statuses
            : statuses.stream()
                .map(status -> new GatewayStatus(status.address(), status.zone(), true))
                .toList();
    if (homeZones != null) {
      homeZones.setGateways(usable);
    }
    List<Address> gateways =
        usable.stream().filter(GatewayStatus::isReady).map(GatewayStatus::address).toList();
    if (balancing == Balancing.AFFINITY && !gateways.equals(candidates)) {
      ring = new HashRing(gateways);
    }
    candidates = gateways;
  }

  /**
   * Returns a gateway, other than {@code excluded} if there is another. The request is outstanding
   * there until {@link #releaseGateway}.
   */
  public Address acquireGateway(
      Invocation invocation, @Nullable Address excluded, RandomGenerator random) {
    if (homeZones != null) {
      return homeZones.acquireGateway(invocation, excluded, random);
    }
    Address gateway = selectGateway(invocation, excluded, random);
    getOutstandingCount(gateway).incrementAndGet();
    return gateway;
  }

  /** {@code hasFailed} is whether the request got a status of 500 or above, or no response. */
  public void releaseGateway(Address gateway, boolean hasFailed) {
    if (homeZones != null) {
      homeZones.releaseGateway(gateway, hasFailed);
    } else {
      getOutstandingCount(gateway).decrementAndGet();
    }
  }

  private Address selectGateway(
      Invocation invocation, @Nullable Address excluded, RandomGenerator random) {
    HashRing currentRing = ring;
    if (currentRing != null && invocation.arguments().size() > 0) {
      return currentRing.findOwner(
          URLEncoder.encode(invocation.arguments().get(0).toString(), StandardCharsets.US_ASCII),
          excluded);
    }
    List<Address> gateways = candidates;
    Address first = drawGateway(gateways, gateways.size() > 1 ? excluded : null, null, random);
    if (balancing != Balancing.LEAST_REQUESTS || gateways.size() <= (excluded == null ? 1 : 2)) {
      return first;
    }
    Address second = drawGateway(gateways, excluded, first, random);
    return getOutstandingCount(second).get() < getOutstandingCount(first).get() ? second : first;
  }

  private static Address drawGateway(
      List<Address> gateways,
      @Nullable Address excluded,
      @Nullable Address alsoExcluded,
      RandomGenerator random) {
    Address gateway;
    do {
      gateway = gateways.get(random.nextInt(gateways.size()));
    } while (gateway.equals(excluded) || gateway.equals(alsoExcluded));
    return gateway;
  }

  private AtomicInteger getOutstandingCount(Address gateway) {
    return outstandingCounts.computeIfAbsent(gateway, _ -> new AtomicInteger());
  }
}
