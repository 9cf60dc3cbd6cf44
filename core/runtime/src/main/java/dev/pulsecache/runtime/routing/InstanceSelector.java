package dev.pulsecache.runtime.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Orders the instances of a service for one kind of call: by {@link ZoneRings zone}, and within
 * each zone by a {@link Subset} of its ring. Event loop only.
 */
final class InstanceSelector {
  private final long callerHash;
  private ZoneRings rings = new ZoneRings(List.of(), List.of(), CallerLocation.NO_ZONE);

  /** In the order of the zones of {@link #rings}. */
  private List<Subset> subsets = List.of();

  InstanceSelector(long callerHash) {
    this.callerHash = callerHash;
  }

  void setRings(ZoneRings newRings, int maxSubsetSize) {
    Map<Long, Subset> previousByZone = new HashMap<>();
    for (int index = 0; index < subsets.size(); index++) {
      previousByZone.put(rings.zones.get(index).nameHash(), subsets.get(index));
    }
    rings = newRings;
    subsets =
        rings.zones.stream()
            .map(zone -> previousByZone.getOrDefault(zone.nameHash(), new Subset(callerHash)))
            .toList();
    for (int index = 0; index < subsets.size(); index++) {
      subsets.get(index).setRing(rings.zones.get(index).ring(), maxSubsetSize);
    }
  }

  /** Returns the best instance that {@code isUsable} accepts, or {@link KeyRing#NO_INSTANCE}. */
  int findInstance(long routingHash, IntPredicate isUsable) {
    if (subsets.isEmpty()) {
      return KeyRing.NO_INSTANCE;
    }
    int index = findInZone(rings.findFirstZone(routingHash), routingHash, isUsable);
    if (index == KeyRing.NO_INSTANCE && subsets.size() > 1) {
      int[] zoneIndexes = rings.sortZones(routingHash);
      for (int rank = 1; rank < zoneIndexes.length && index == KeyRing.NO_INSTANCE; rank++) {
        index = findInZone(zoneIndexes[rank], routingHash, isUsable);
      }
    }
    return index;
  }

  /** Like {@link #findInstance}, but only in the zone of the instance {@code index}. */
  int findNeighbor(int index, long routingHash, IntPredicate isUsable) {
    return findInZone(rings.zoneIndexes[index], routingHash, isUsable);
  }

  private int findInZone(int zoneIndex, long routingHash, IntPredicate isUsable) {
    int[] instanceIndexes = rings.zones.get(zoneIndex).instanceIndexes();
    int ringIndex =
        subsets
            .get(zoneIndex)
            .findInstance(routingHash, candidate -> isUsable.test(instanceIndexes[candidate]));
    return ringIndex == KeyRing.NO_INSTANCE ? KeyRing.NO_INSTANCE : instanceIndexes[ringIndex];
  }

  /** See {@link LoadBound}. An instance is compared with those of its zone. */
  boolean isAboveBound(int index) {
    return subsets.get(rings.zoneIndexes[index]).load.isAboveBound(rings.ringIndexes[index]);
  }

  void recordCall(int index) {
    subsets.get(rings.zoneIndexes[index]).load.recordCall(rings.ringIndexes[index]);
  }
}
