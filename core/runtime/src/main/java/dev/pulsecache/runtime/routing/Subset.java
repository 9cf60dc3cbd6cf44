package dev.pulsecache.runtime.routing;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the instances of a service that one caller uses. Event loop only.
 *
 * <p>Calls go to their keys' owners until there have been more than {@code maxSize} of those. From
 * then on the instances form {@code maxSize} groups, the same for all callers, and this caller
 * sends the keys of each group to one of its members. An instance therefore still receives only its
 * group's keys.
 */
final class Subset {
  LoadBound load = new LoadBound(0, 0);

  private final long callerHash;
  private final BitSet requestedOwners = new BitSet();
  private KeyRing ring = new KeyRing(List.of());
  private int maxSize;

  /** By the index of an owner, the instance that this caller uses instead. Null until needed. */
  private int @Nullable [] substitutes;

  Subset(long callerHash) {
    this.callerHash = callerHash;
  }

  void setRing(KeyRing newRing, int newMaxSize) {
    ring = newRing;
    maxSize = newMaxSize;
    load = new LoadBound(ring.getInstanceCount(), Math.min(ring.getInstanceCount(), maxSize));
    requestedOwners.clear();
    substitutes =
        substitutes == null || ring.getInstanceCount() <= maxSize ? null : selectSubstitutes();
  }

  /** Returns the best usable instance, which is outside the subset only if none in it is usable. */
  int findInstance(long routingHash, IntPredicate isUsable) {
    if (substitutes == null && ring.getInstanceCount() > maxSize) {
      requestedOwners.set(ring.findOwner(routingHash));
      if (requestedOwners.cardinality() > maxSize) {
        substitutes = selectSubstitutes();
      }
    }
    int[] selected = substitutes;
    if (selected != null) {
      int owner = ring.findInstance(routingHash, index -> isUsable.test(selected[index]));
      if (owner != KeyRing.NO_INSTANCE) {
        return selected[owner];
      }
    }
    return ring.findInstance(routingHash, isUsable);
  }

  /** Chooses by rendezvous hash, so that callers spread evenly and seldom change their choice. */
  private int[] selectSubstitutes() {
    int[] selectedByGroup = new int[maxSize];
    Arrays.fill(selectedByGroup, KeyRing.NO_INSTANCE);
    for (int index = 0; index < ring.getInstanceCount(); index++) {
      int selected = selectedByGroup[getGroup(index)];
      if (selected == KeyRing.NO_INSTANCE || getWeight(index) > getWeight(selected)) {
        selectedByGroup[getGroup(index)] = index;
      }
    }
    return IntStream.range(0, ring.getInstanceCount())
        .map(index -> selectedByGroup[getGroup(index)])
        .toArray();
  }

  private int getGroup(int index) {
    return Math.floorMod(ring.getInstanceNumber(index), maxSize);
  }

  private long getWeight(int index) {
    return RoutingHash.hashPair(ring.getInstanceNumber(index), callerHash);
  }
}
