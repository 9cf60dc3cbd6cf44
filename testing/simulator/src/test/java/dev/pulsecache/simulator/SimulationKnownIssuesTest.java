package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that violate the survival or the liveness check. None has a stale read. */
class SimulationKnownIssuesTest {
  private static final long LOST_RESULT_SEED = 8760;
  private static final long LATE_RESUMPTION_SEED = 8_003_236;

  /** Its processes have leases of 1.1 s and of 4 s. */
  private static final long LATE_RESULT_SEED = 5937;

  @Test
  @ExpectedToFail(
      value = "A long series of short partitions can cost an unchanged result",
      withExceptions = AssertionError.class)
  void resultsSurviveAnIntermittentPartition() {
    assertNoViolation(
        Scenario.DEFAULT_LEASE_OUTAGES, LOST_RESULT_SEED, "after INTERMITTENT_PARTITION");
  }

  @Test
  @ExpectedToFail(
      value = "After a reset, each level waits until a shorter lease reaches its lease limit (R6)",
      withExceptions = AssertionError.class)
  void resultsReturnInTimeAfterAResetWithMixedLeases() {
    assertNoViolation(Scenario.DEFAULT_LEASE_OUTAGES, LATE_RESULT_SEED, "s late");
  }

  @Test
  @ExpectedToFail(
      value = "A result can stay suspended for some time after the recovery's limit",
      withExceptions = AssertionError.class)
  void resultsResumeInTimeAfterShortFaults() {
    assertNoViolation(Scenario.DEFAULT_LEASE_FAULTS, LATE_RESUMPTION_SEED, "suspended results");
  }

  private static void assertNoViolation(Scenario scenario, long seed, String message) {
    assertThat(SeedRange.runSeeds(scenario, seed, 1, 1).failuresBySeed.toString())
        .doesNotContain(message);
  }
}
