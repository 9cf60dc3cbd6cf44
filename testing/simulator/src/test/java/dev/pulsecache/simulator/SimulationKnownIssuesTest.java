package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that miss a time limit of the recovery. None has a stale read. */
class SimulationKnownIssuesTest {
  private static final long LATE_SURVIVAL_SEED = 2016;

  @Test
  @ExpectedToFail(
      value = "After a reset of many links, results return one level at a time",
      withExceptions = AssertionError.class)
  void resultsHitSoonAfterAPartitionWithReset() {
    assertNoViolation(LATE_SURVIVAL_SEED, "after PARTITION_WITH_RESET");
  }

  private static void assertNoViolation(long seed, String message) {
    assertThat(SeedRange.runSeeds(Scenario.OUTAGES, seed, 1, 1).failuresBySeed.toString())
        .doesNotContain(message);
  }
}
