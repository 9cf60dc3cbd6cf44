package dev.pulsecache.spring.method;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrackingBudgetTest {
  private final TrackingBudget budget = new TrackingBudget();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void samplesOnlyKeysThatAreWrittenBeforeTheirNextRead() {
    int trackedCount = 0;
    for (int index = 0; index < 1000; index++) {
      assertThat(simulateMiss(1, 5)).isTrue();
      trackedCount += simulateMiss(2, 0) ? 1 : 0;
    }
    assertThat(trackedCount).isBetween(20, 150);
    assertThat(simulateMiss(3, 0)).as("a new key").isTrue();
    assertThat(IntStream.range(0, 1000).filter(_ -> simulateMiss(2, 5)).count()).isGreaterThan(900);
  }

  @Test
  void samplesNewKeysOnlyWhileEndpointHasTooFewHits() {
    assertThat(IntStream.range(0, 100_000).filter(id -> simulateMiss(id, 0)).count())
        .isBetween(4000L, 15_000L);
    assertThat(IntStream.range(100_000, 200_000).filter(id -> simulateMiss(id, 5)).count())
        .isGreaterThan(95_000);
  }

  /** Returns whether the run is tracked. If so, {@code hitCount} hits precede the next write. */
  private boolean simulateMiss(int id, int hitCount) {
    byte[] key = new byte[32];
    new SplittableRandom(id).nextBytes(key);
    boolean isTracked = budget.shouldTrack(key, random);
    if (isTracked) {
      budget.recordTrackedRun(key);
      IntStream.range(0, hitCount).forEach(_ -> budget.recordHit(key));
    }
    return isTracked;
  }
}
