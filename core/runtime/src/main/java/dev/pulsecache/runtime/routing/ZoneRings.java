package dev.pulsecache.runtime.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The instances of one service as one caller sees them: a {@link KeyRing} for each zone, and the
 * order in which a key tries the zones. Immutable. See journal/zone-routing.md.
 *
 * <p>A key tries the caller's zone first, so that no result depends on an instance of another zone.
 * The other zones follow in an order on which all callers agree, in proportion to their instance
 * counts. If the caller's zone has too few instances, a share of the keys tries it last. If the
 * caller or any instance has no zone, all instances form one ring.
 */
public final class ZoneRings {
  /**
   * The most that the instances of the caller's zone get, relative to the service's mean. Below it,
   * an uneven load costs less than a second copy of everything beneath a key.
   */
  private static final double MAX_LOAD_RATIO = 1.5;

  private static final int NO_ZONE = -1;

  /** {@code instanceIndexes} maps the indexes of {@code ring} to those of the service. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  record Zone(long nameHash, KeyRing ring, int[] instanceIndexes) {}

  final List<Zone> zones = new ArrayList<>();

  // By the index of an instance of the service.
  final int[] zoneIndexes;
  final int[] ringIndexes;

  private final int localZoneIndex;

  /** The share of the keys that tries the caller's zone first. */
  private final double localKeyShare;

  /** {@code instanceZones} has the zone of each of {@code instanceNames}. */
  public ZoneRings(
      List<String> instanceNames, List<@Nullable String> instanceZones, CallerLocation caller) {
    int instanceCount = instanceNames.size();
    boolean hasZones = caller.zone() != null && instanceZones.stream().allMatch(Objects::nonNull);
    Map<String, List<Integer>> indexesByZone = new LinkedHashMap<>();
    for (int index = 0; index < instanceCount; index++) {
      String zone = hasZones ? Objects.requireNonNull(instanceZones.get(index)) : "";
      indexesByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(index);
    }
    zoneIndexes = new int[instanceCount];
    ringIndexes = new int[instanceCount];
    indexesByZone.forEach(
        (name, indexes) -> {
          for (int ringIndex = 0; ringIndex < indexes.size(); ringIndex++) {
            zoneIndexes[indexes.get(ringIndex)] = zones.size();
            ringIndexes[indexes.get(ringIndex)] = ringIndex;
          }
          List<String> names = indexes.stream().map(instanceNames::get).toList();
          zones.add(
              new Zone(
                  RoutingHash.hashName(name),
                  hasZones ? KeyRing.ofZone(names) : new KeyRing(names),
                  indexes.stream().mapToInt(Integer::intValue).toArray()));
        });
    localZoneIndex = new ArrayList<>(indexesByZone.keySet()).indexOf(hasZones ? caller.zone() : "");
    localKeyShare =
        localZoneIndex == NO_ZONE
            ? 0
            : MAX_LOAD_RATIO
                * zones.get(localZoneIndex).instanceIndexes.length
                / instanceCount
                / caller.callShare();
  }

  /** Returns the index of the instance that gets {@code routingHash} while all are healthy. */
  public int findOwner(long routingHash) {
    Zone zone = zones.get(findFirstZone(routingHash));
    return zone.instanceIndexes[zone.ring.findOwner(routingHash)];
  }

  /** Returns the first element of {@link #sortZones}, which must have one. */
  int findFirstZone(long routingHash) {
    return isLocal(routingHash) ? localZoneIndex : sortZones(routingHash)[0];
  }

  /** Returns the indexes of all zones, the best for {@code routingHash} first. */
  int[] sortZones(long routingHash) {
    double localRank = isLocal(routingHash) ? -1 : Double.POSITIVE_INFINITY;
    return IntStream.range(0, zones.size())
        .boxed()
        .sorted(
            Comparator.comparingDouble(
                index -> index == localZoneIndex ? localRank : computeRank(index, routingHash)))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** Returns whether every key tries the caller's zone first. */
  boolean isAlwaysLocal() {
    return localKeyShare >= 1;
  }

  boolean isInCallerZone(int instanceIndex) {
    return zoneIndexes[instanceIndex] == localZoneIndex;
  }

  private boolean isLocal(long routingHash) {
    return localKeyShare >= 1 || toFraction(RoutingHash.hashPair(0, routingHash)) < localKeyShare;
  }

  /** Weighted rendezvous hashing: the lowest rank wins, in proportion to the instance count. */
  private double computeRank(int zoneIndex, long routingHash) {
    Zone zone = zones.get(zoneIndex);
    return -StrictMath.log1p(-toFraction(RoutingHash.hashPair(zone.nameHash, routingHash)))
        / zone.instanceIndexes.length;
  }

  private static double toFraction(long hash) {
    return (double) (hash >>> 11) * 0x1p-53;
  }
}
