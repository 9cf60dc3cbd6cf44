package dev.pulsecache.bench.multihost;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The hosts of a plan, from arguments of the form {@code HOST} or {@code HOST@ZONE}. The hosts of
 * one option that name no zone join the zones in turn.
 */
final class ZonedHosts {
  private final Zones zones;
  private final Map<String, String> zonesByHost = new HashMap<>();

  ZonedHosts(Zones zones) {
    this.zones = zones;
  }

  /** Returns the names of the hosts, and records their zones. */
  List<String> parseHosts(String option, List<String> arguments) {
    List<String> hosts = new ArrayList<>();
    int assignedCount = 0;
    for (String argument : arguments) {
      String[] parts = argument.split("@", 2);
      String host = parts[0];
      hosts.add(host);
      if (parts.length == 2) {
        String previous = zonesByHost.putIfAbsent(host, parts[1]);
        List<String> expected = previous == null ? zones.names() : List.of(previous);
        if (!expected.contains(parts[1])) {
          throw new InvalidInputException(
              "%s: expected %s, found %s"
                  .formatted(
                      option,
                      zones.isEmpty() ? "no zone without --zones" : "a zone of " + expected,
                      argument));
        }
      } else if (!zones.isEmpty() && !zonesByHost.containsKey(host)) {
        zonesByHost.put(host, zones.selectZone(assignedCount++));
      }
    }
    return hosts;
  }

  Map<String, String> getZonesByHost() {
    return zonesByHost;
  }
}
