package dev.pulsecache.bench;

import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.Quantities;
import dev.pulsecache.config.Zones;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@code --zones} and {@code --zone-round-trip}.
 *
 * @param baseFile the cluster settings, with the zones
 * @param roundTrip what a connection between two zones takes longer than one inside a zone
 */
public record ZoneSettings(ClusterFile baseFile, Duration roundTrip) {
  public static final String ZONES_DESCRIPTION =
      "The number of zones, or their names separated by commas. Instance i of a service and replica i of a shard are in zone i mod N.";
  public static final String ROUND_TRIP_DESCRIPTION =
      "Adds a delay, such as 2ms, to each round trip between two zones.";

  private static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(1);

  /** Parses the options, each of which is null if absent. The first replaces the file's zones. */
  public static ZoneSettings parseOptions(
      @Nullable String zones, @Nullable String roundTrip, @Nullable Path baseConfigFile) {
    ClusterFile file =
        baseConfigFile == null ? ClusterFile.of(Map.of()) : ClusterFile.read(baseConfigFile);
    if (zones != null) {
      try {
        file =
            file.withField(
                "zones", zones.matches("[-+\\d.]*") ? zones : List.of(zones.split(",", -1)));
      } catch (InvalidInputException e) {
        throw new InvalidInputException(
            String.valueOf(e.getMessage()).replaceAll("(?m)^cluster:\\d+: ", "--"));
      }
    }
    if (roundTrip != null && file.getConfig().zones().isEmpty()) {
      throw new InvalidInputException("--zone-round-trip needs --zones");
    }
    return new ZoneSettings(file, roundTrip == null ? Duration.ZERO : parseRoundTrip(roundTrip));
  }

  private static Duration parseRoundTrip(String text) {
    try {
      Duration roundTrip = Quantities.parseDuration(text);
      if (roundTrip.compareTo(MAX_ROUND_TRIP) > 0) {
        throw new IllegalArgumentException("expected at most " + MAX_ROUND_TRIP.toSeconds() + "s");
      }
      return roundTrip;
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("--zone-round-trip: " + e.getMessage() + ", found " + text);
    }
  }

  /** Rejects a fault whose target is a zone that {@code zones} lacks. */
  public static void checkFaults(Workload workload, Zones zones) {
    for (Fault fault : workload.faults()) {
      if (fault.target() instanceof Fault.Zone(int index) && index >= zones.getCount()) {
        throw new InvalidInputException(
            "--zones: expected at least %d, because the %s at %s s has the target zone %d, found %d"
                .formatted(
                    index + 1, fault.action().getName(), fault.atS(), index, zones.getCount()));
      }
    }
  }

  public Zones getZones() {
    return baseFile.getConfig().zones();
  }
}
