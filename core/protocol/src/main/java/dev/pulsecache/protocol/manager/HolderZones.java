package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.policy.FailureDomain;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * R21: judges the zones of a grantor's holders. A holder in an impaired zone gets no lease, so that
 * writes wait for a slow zone only once, as for a paused one. Its callers cannot migrate away from
 * it, because they are in that zone too. See journal/zone-fault-timelines.md.
 */
final class HolderZones {
  /** One answer from so many holders shows that a suspect zone is up. */
  private static final int PROBED_HOLDER_COUNT = 3;

  private final Manager manager;
  private final Map<String, FailureDomain> domainsByName = new LinkedHashMap<>();
  private final List<FailureDomain> domains = new ArrayList<>();

  HolderZones(Manager manager) {
    this.manager = manager;
  }

  FailureDomain getDomain(String zoneName) {
    FailureDomain domain = domainsByName.get(zoneName);
    if (domain == null) {
      domain = new FailureDomain(FailureDomain.Kind.ZONE, () -> pingSomeHolders(zoneName));
      domain.setSiblings(domains);
      domainsByName.put(zoneName, domain);
      domains.add(domain);
    }
    return domain;
  }

  void tick(long nowNs) {
    // An instance may have only two callers, whose delay says little about its own zone.
    domainsByName.forEach(
        (zoneName, domain) -> {
          if (!manager.isOwnZone(zoneName)) {
            var _ = domain.tryImpair(nowNs);
          }
        });
  }

  private void pingSomeHolders(String zoneName) {
    FailureDomain zone = getDomain(zoneName);
    long nowNs = manager.clock.getMonotonicNs();
    manager.grantor.links.values().stream()
        .map(link -> link.monitor)
        .filter(monitor -> monitor.canRepresent(zone, nowNs))
        .limit(PROBED_HOLDER_COUNT)
        .toList()
        .forEach(monitor -> monitor.sendPing(nowNs));
  }
}
