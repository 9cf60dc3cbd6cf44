package dev.pulsecache.runtime.routing;

import java.util.List;
import java.util.function.IntPredicate;

/** Rendezvous hashing: a change of membership moves only the keys of the instance concerned. */
final class RendezvousAssignment implements KeyAssignment {
  private final long[] instanceHashes;

  RendezvousAssignment(List<String> instanceNames) {
    instanceHashes = instanceNames.stream().mapToLong(RoutingHash::hashName).toArray();
  }

  @Override
  public int findInstance(long routingHash, IntPredicate isUsable) {
    int bestIndex = NO_INSTANCE;
    long bestWeight = Long.MIN_VALUE;
    for (int index = 0; index < instanceHashes.length; index++) {
      long weight = RoutingHash.getWeight(instanceHashes[index], routingHash);
      if (isUsable.test(index) && weight >= bestWeight) {
        bestIndex = index;
        bestWeight = weight;
      }
    }
    return bestIndex;
  }
}
