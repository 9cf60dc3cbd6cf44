package dev.pulsecache.bench.load;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.workload.expression.IntegerValue;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses gateways by the rules of examples/load-balancer/haproxy.cfg, which explains them. The
 * hash ring within a zone differs, and zones with unequal gateway counts get equal limits.
 * Thread-safe. See journal/entry-tier.md.
 */
final class HomeZonePolicy {
  /** The percentage of a tenant's users that goes to its second zone, and keeps that warm. */
  private static final int STANDBY_PERCENT = 10;

  /** The groups into which a tenant's users fall. Each group has one gateway. */
  private static final int USER_GROUP_COUNT = 4;

  // The most outstanding requests, against the mean. The slack absorbs chance at small counts.
  private static final double MAX_ZONE_LOAD_RATIO = 1.25;
  private static final int ZONE_SLACK_REQUEST_COUNT = 8;
  private static final double MAX_GATEWAY_LOAD_RATIO = 2;

  private static final class Zone {
    final List<Address> readyGateways = new ArrayList<>();
    final ZoneRamp ramp = new ZoneRamp();
    HashRing ring;
    int gatewayCount;
    int requestCount;

    // The requests that have ended in the current second.
    int endedCount;
    int failedCount;

    Zone(HashRing ring) {
      this.ring = ring;
    }

    double getReadyShare() {
      return (double) readyGateways.size() / Math.max(1, gatewayCount);
    }

    double getWeight() {
      return getReadyShare() * ramp.getUserShare();
    }
  }

  private static final class Gateway {
    final Zone zone;
    final int index;
    int requestCount;

    Gateway(Zone zone, int index) {
      this.zone = zone;
      this.index = index;
    }
  }

  private final LongSupplier clockNs;
  private final TenantKeys tenantKeys = new TenantKeys();
  private final List<Zone> zones = new ArrayList<>();
  private final Map<@Nullable String, Zone> zonesByName = new HashMap<>();
  private final Map<Address, Gateway> gateways = new HashMap<>();
  private long nextRampUpdateNs;

  HomeZonePolicy(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  /** At least one of {@code statuses} must be ready. */
  synchronized void setGateways(List<GatewayStatus> statuses) {
    for (Zone zone : zones) {
      zone.gatewayCount = 0;
      zone.readyGateways.clear();
    }
    for (GatewayStatus status : statuses) {
      Zone zone = zonesByName.computeIfAbsent(status.zone(), _ -> addZone());
      gateways.computeIfAbsent(status.address(), _ -> new Gateway(zone, gateways.size()));
      zone.gatewayCount++;
      if (status.isReady()) {
        zone.readyGateways.add(status.address());
      }
    }
    for (Zone zone : zones) {
      zone.ring = zone.ring.withServers(zone.readyGateways);
    }
  }

  private Zone addZone() {
    // As in HAProxy, a gateway's keys follow from its position in the list. So a placement can
    // predict them before it has chosen the addresses.
    zones.add(new Zone(new HashRing(List.of(), address -> "gateway-" + getGateway(address).index)));
    return zones.getLast();
  }

  synchronized Address acquireGateway(
      Invocation invocation, @Nullable Address excluded, RandomGenerator random) {
    Value user = invocation.arguments().size() == 0 ? null : invocation.arguments().get(0);
    Value tenant = tenantKeys.findTenant(invocation);
    if (tenant == null) {
      tenant = user == null ? Value.of(random.nextInt(Integer.MAX_VALUE)) : user;
    }
    long tenantNumber =
        tenant instanceof IntegerValue(long number) && number >= 0
            ? number
            : HashRing.computeChecksum(tenant.toString());
    boolean hasUser = user != null && !user.equals(tenant);
    long userHash =
        hasUser ? HashRing.computeChecksum(requireNonNull(user).toString()) : random.nextInt(100);
    Zone zone = selectZone(tenantNumber, (int) (userHash % 100), excluded);
    Address address =
        selectGateway(zone, tenantNumber + "/" + userHash / 100 % USER_GROUP_COUNT, excluded);
    addRequests(getGateway(address), 1);
    return address;
  }

  synchronized void releaseGateway(Address address, boolean hasFailed) {
    Gateway gateway = getGateway(address);
    addRequests(gateway, -1);
    gateway.zone.endedCount++;
    gateway.zone.failedCount += hasFailed ? 1 : 0;
  }

  private void updateRamps() {
    long nowNs = clockNs.getAsLong();
    for (Zone zone : zones) {
      zone.ramp.recordReadiness(!zone.readyGateways.isEmpty(), nowNs);
    }
    if (nowNs < nextRampUpdateNs) {
      return;
    }
    nextRampUpdateNs = nowNs + RunClock.SECOND_NS;
    double failureShare =
        (double) zones.stream().mapToInt(zone -> zone.failedCount).sum()
            / Math.max(1, zones.stream().mapToInt(zone -> zone.endedCount).sum());
    for (Zone zone : zones) {
      zone.ramp.updateLevel(
          (double) zone.failedCount / Math.max(1, zone.endedCount) - failureShare,
          zone.getReadyShare());
      zone.endedCount = 0;
      zone.failedCount = 0;
    }
  }

  private static void addRequests(Gateway gateway, int count) {
    gateway.requestCount += count;
    gateway.zone.requestCount += count;
  }

  private Zone selectZone(long tenantNumber, int userPercentile, @Nullable Address excluded) {
    updateRamps();
    int totalRequestCount = 0;
    double totalWeight = 0;
    for (Zone zone : zones) {
      totalRequestCount += zone.requestCount;
      totalWeight += zone.getWeight();
    }
    Zone firstReady = null;
    for (int rank = 0; rank < zones.size(); rank++) {
      boolean isStandby = userPercentile >= 100 - STANDBY_PERCENT && rank < 2 && zones.size() > 1;
      Zone zone = getZone(tenantNumber, isStandby ? 1 - rank : rank);
      List<Address> ready = zone.readyGateways;
      if (ready.isEmpty() || (ready.size() == 1 && ready.getFirst().equals(excluded))) {
        continue;
      }
      double maxRequestCount =
          MAX_ZONE_LOAD_RATIO * totalRequestCount * zone.getWeight() / totalWeight
              + ZONE_SLACK_REQUEST_COUNT;
      if (userPercentile < 100 * zone.ramp.getUserShare() && zone.requestCount < maxRequestCount) {
        return zone;
      }
      firstReady = firstReady == null ? zone : firstReady;
    }
    return firstReady != null
        ? firstReady
        : zones.stream().filter(zone -> !zone.readyGateways.isEmpty()).findFirst().orElseThrow();
  }

  /** Rank 0 is the home zone. Its tenants have each other zone equally often at each later rank. */
  private Zone getZone(long tenantNumber, int rank) {
    int count = zones.size();
    long distance =
        rank == 0 ? 0 : 1 + (tenantNumber / count % (count - 1) + rank - 1) % (count - 1);
    return zones.get((int) ((tenantNumber % count + distance) % count));
  }

  /** Consistent hashing with bounded loads, as with HAProxy's {@code hash-balance-factor}. */
  private Address selectGateway(Zone zone, String key, @Nullable Address excluded) {
    double maxRequestCount =
        MAX_GATEWAY_LOAD_RATIO * (zone.requestCount + 1) / zone.readyGateways.size();
    Address owner =
        zone.ring.findUsableOwner(
            key,
            address ->
                !address.equals(excluded) && getGateway(address).requestCount < maxRequestCount);
    return owner.equals(excluded) ? zone.ring.findOwner(key, excluded) : owner;
  }

  private Gateway getGateway(Address address) {
    return requireNonNull(gateways.get(address));
  }
}
