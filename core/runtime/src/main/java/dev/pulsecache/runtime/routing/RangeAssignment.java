package dev.pulsecache.runtime.routing;

import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Gives the instances, in list order, equal ranges of the key space.
 *
 * <p>Ranges line up between services, so an instance that passes its routing key on calls only the
 * few instances whose ranges overlap its own. A caller whose keys have more than {@code subsetSize}
 * owners divides the list into blocks and uses one instance of each. It takes the smallest blocks
 * that keep it within {@code subsetSize}, so an instance still receives only its block's keys. The
 * keys of an unusable instance are divided between its two neighbors.
 */
final class RangeAssignment implements KeyAssignment {
  /** 2^64 divided by the golden ratio. Its multiples spread consecutive keys almost evenly. */
  private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int instanceCount;
  private final int subsetSize;
  private final long callerHash;
  private final BitSet requestedOwners = new BitSet();
  private int blockCount;

  RangeAssignment(int instanceCount, int subsetSize, long callerHash) {
    this.instanceCount = instanceCount;
    this.subsetSize = subsetSize;
    this.callerHash = callerHash;
    blockCount = instanceCount;
  }

  @Override
  public int findInstance(long routingHash, IntPredicate isUsable) {
    int halfRange =
        (int) Math.unsignedMultiplyHigh(routingHash * FIBONACCI_MULTIPLIER, 2L * instanceCount);
    int owner = halfRange / 2;
    if (!requestedOwners.get(owner)) {
      requestedOwners.set(owner);
      enlargeBlocks();
    }
    int block = getBlock(owner);
    int start = getBlockStart(block);
    int preferred = start + Math.floorMod(callerHash, getBlockStart(block + 1) - start);
    int direction = halfRange % 2 == 0 ? -1 : 1;
    for (int distance = 0; distance < instanceCount; distance++) {
      int index = Math.floorMod(preferred + direction * distance, instanceCount);
      if (isUsable.test(index)) {
        return index;
      }
    }
    return NO_INSTANCE;
  }

  /** Block counts are {@code subsetSize} times a power of two, so all callers' blocks nest. */
  private void enlargeBlocks() {
    while (requestedOwners.stream().map(this::getBlock).distinct().count() > subsetSize) {
      blockCount = subsetSize * Integer.highestOneBit((blockCount - 1) / subsetSize);
    }
  }

  private int getBlock(int index) {
    return (int) ((long) index * blockCount / instanceCount);
  }

  private int getBlockStart(int block) {
    return (int) Math.ceilDiv((long) block * instanceCount, blockCount);
  }
}
