package dev.pulsecache.runtime.routing;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where the calls of one process come from.
 *
 * @param zone null if the process has none
 * @param callShare the greatest share of its service's calls that can be expected from that zone
 */
public record CallerLocation(@Nullable String zone, double callShare) {
  public static final CallerLocation NO_ZONE = new CallerLocation(null, 1);

  /**
   * A load balancer gives equal shares either to the zones or to the gateways, and calls then stay
   * in their zone. {@code ownZones} and {@code gatewayZones} have one element for each instance.
   */
  static CallerLocation estimateCallShare(
      String zone, List<@Nullable String> ownZones, List<@Nullable String> gatewayZones) {
    long zoneCount = ownZones.stream().filter(Objects::nonNull).distinct().count();
    double gatewayShare =
        (double) Collections.frequency(gatewayZones, zone) / Math.max(1, gatewayZones.size());
    return new CallerLocation(zone, Math.max(1.0 / Math.max(1, zoneCount), gatewayShare));
  }
}
