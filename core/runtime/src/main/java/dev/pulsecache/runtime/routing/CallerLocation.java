package dev.pulsecache.runtime.routing;

import org.jspecify.annotations.Nullable;

/**
 * Where the calls of one process come from.
 *
 * @param zone null if the process has none
 * @param zoneCount the zones in which its service has instances, each with an equal share of the
 *     service's calls
 */
public record CallerLocation(@Nullable String zone, int zoneCount) {
  public static final CallerLocation NO_ZONE = new CallerLocation(null, 1);
}
