package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.policy.FailureDomain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The zones that one process calls. A zone is marked as impaired once for all its peers, so that
 * none of them has to lose a call first, and they share one sequence of probes. Event loop only,
 * unless a method says otherwise.
 */
public final class ZoneHealth {
  private static final Logger logger = LoggerFactory.getLogger(ZoneHealth.class);

  /** One answer from so many processes shows that a suspect zone is up. */
  private static final int PROBED_PEER_COUNT = 3;

  private static final long PROBE_INTERVAL_NS = 50_000_000;

  /** A mark that outlasts the fault would keep the next failed zone from being marked. */
  private static final long IDLE_PROBE_INTERVAL_NS = 2_000_000_000;

  private final Set<Connection> connections;
  private final Predicate<String> isOwnZone;
  private final Map<String, Zone> zonesByName = new ConcurrentSkipListMap<>();
  private final List<Zone> zones = new ArrayList<>();
  private final List<FailureDomain> domains = new ArrayList<>();

  ZoneHealth(Set<Connection> connections, Predicate<String> isOwnZone) {
    this.isOwnZone = isOwnZone;
    this.connections = connections;
  }

  /** Returns a live view of the names of the zones that have been called. Thread-safe. */
  public Set<String> getZoneNames() {
    return Collections.unmodifiableSet(zonesByName.keySet());
  }

  /** Thread-safe. */
  public boolean isImpaired(String zoneName) {
    Zone zone = zonesByName.get(zoneName);
    return zone != null && zone.isReportedImpaired;
  }

  Zone getZone(String name) {
    Zone zone = zonesByName.get(name);
    if (zone == null) {
      zone = new Zone(name);
      zone.domain.setSiblings(domains);
      zonesByName.put(name, zone);
      zones.add(zone);
      domains.add(zone.domain);
    }
    return zone;
  }

  void tick(long nowNs) {
    for (int index = 0; index < zones.size(); index++) {
      zones.get(index).tick(nowNs);
    }
  }

  final class Zone {
    final FailureDomain domain = new FailureDomain(FailureDomain.Kind.ZONE, this::pingSomePeers);

    private final String name;
    private volatile boolean isReportedImpaired;
    private long nextProbeNs = Long.MIN_VALUE;
    private long nextIdleProbeNs = Long.MIN_VALUE;

    /** The peer of the last delay, which is probed if no call asks for the zone. */
    @Nullable Peer lastDelayedPeer;

    private Zone(String name) {
      this.name = name;
    }

    /** Returns whether a peer may be probed now. */
    boolean tryAcquireProbe(long nowNs) {
      if (domain.isImpaired() && nowNs < nextProbeNs) {
        return false;
      }
      nextProbeNs = nowNs + PROBE_INTERVAL_NS;
      return true;
    }

    private Stream<Connection> streamIdleConnections() {
      return connections.stream()
          .filter(connection -> name.equals(connection.peer.getZone()) && connection.canPing());
    }

    private void pingSomePeers() {
      streamIdleConnections().limit(PROBED_PEER_COUNT).toList().forEach(Connection::sendPing);
    }

    private void tick(long nowNs) {
      // The own zone is slow when it is busy or cold, and every call would then miss in another.
      if (!isOwnZone.test(name) && domain.tryImpair(nowNs)) {
        // The answers tell a slow peer, whose entries must migrate, from a silent one.
        streamIdleConnections().toList().forEach(Connection::sendPing);
      }
      if (domain.isImpaired() && lastDelayedPeer != null && nowNs >= nextIdleProbeNs) {
        nextIdleProbeNs = nowNs + IDLE_PROBE_INTERVAL_NS;
        lastDelayedPeer.measureRoundTrip();
      }
      if (domain.isImpaired() != isReportedImpaired) {
        isReportedImpaired = domain.isImpaired();
        logger.info(
            isReportedImpaired
                ? "Zone {} is slow or unreachable, and gets no calls"
                : "Zone {} answers in time again",
            name);
      }
    }
  }
}
