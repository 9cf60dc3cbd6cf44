package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that violate the survival check. None has a stale read. */
class SimulationKnownIssuesTest {
  private static final long LOST_RESULT_SEED = 1397;

  @Test
  @ExpectedToFail(
      value = "A long series of short partitions can cost an unchanged result",
      withExceptions = AssertionError.class)
  void resultsSurviveAnIntermittentPartition() {
    assertNoViolation(LOST_RESULT_SEED, "after INTERMITTENT_PARTITION");
  }

  private static void assertNoViolation(long seed, String message) {
    assertThat(SeedRange.runSeeds(Scenario.OUTAGES, seed, 1, 1).failuresBySeed.toString())
        .doesNotContain(message);
  }
}
