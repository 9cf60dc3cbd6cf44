package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 1500;

  /** Replay a failing seed with {@code bin/simulate --replay SEED}. */
  @Test
  void seedsKeepEveryInvariantAndReachEveryPath() {
    SeedRange range = SeedRange.runSeeds(0, SEED_COUNT, 2);

    assertThat(range.failuresBySeed).isEmpty();
    assertThat(Coverage.getCounters()).allMatch(counter -> range.coverage.getCount(counter) > 0);
  }

  @Test
  void seedDeterminesTheTrace() {
    assertThat(recordTrace(1)).isEqualTo(recordTrace(1)).isNotEqualTo(recordTrace(2));
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    Simulation.runSeed(seed, trace::add);
    return trace;
  }
}
