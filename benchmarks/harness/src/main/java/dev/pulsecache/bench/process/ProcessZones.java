package dev.pulsecache.bench.process;

import dev.pulsecache.config.Zones;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the zone of a benchmark's process from its id, which ends with its index. Unlike a look-up
 * in one version of the cluster file, that also covers the instances that a resize adds.
 */
public final class ProcessZones {
  private static final Pattern ID = Pattern.compile(".+-(\\d{1,9})");

  private ProcessZones() {}

  /** Returns null without zones, and for the id of a tool. */
  public static @Nullable String findZone(Zones zones, String id) {
    Matcher matcher = ID.matcher(id);
    return matcher.matches() ? zones.selectZone(Integer.parseInt(matcher.group(1))) : null;
  }
}
