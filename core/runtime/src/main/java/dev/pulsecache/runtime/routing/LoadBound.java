package dev.pulsecache.runtime.routing;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds the instances that get far more than their share of one caller's recent calls, as in
 * consistent hashing with bounded loads (Mirrokni et al., SODA 2018). Only a caller that reaches
 * most of its subset can tell: one that passes on its own few keys sees no other load. Event loop
 * only.
 */
final class LoadBound {
  /** Above the unevenness of a {@link KeyRing}, so that ordinary keys keep their owners. */
  private static final int MAX_LOAD_RATIO = 3;

  /** Keeps chance from exceeding the bound while the counts are small. */
  private static final int SLACK_CALL_COUNT = 8;

  /** At this mean count per instance, all counts are halved. */
  private static final int MAX_MEAN_CALL_COUNT = 64;

  private final int[] callCounts;
  private final int subsetSize;
  private int totalCallCount;
  private int usedInstanceCount;

  LoadBound(int instanceCount, int subsetSize) {
    this.callCounts = new int[instanceCount];
    this.subsetSize = subsetSize;
  }

  boolean isAboveBound(int index) {
    return 2 * usedInstanceCount > subsetSize
        && callCounts[index]
            > MAX_LOAD_RATIO * totalCallCount / usedInstanceCount + SLACK_CALL_COUNT;
  }

  void recordCall(int index) {
    usedInstanceCount += callCounts[index]++ == 0 ? 1 : 0;
    if (++totalCallCount >= MAX_MEAN_CALL_COUNT * subsetSize) {
      Arrays.setAll(callCounts, other -> callCounts[other] / 2);
      totalCallCount = IntStream.of(callCounts).sum();
      usedInstanceCount = (int) IntStream.of(callCounts).filter(count -> count > 0).count();
    }
  }
}
