package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that violate the survival or the liveness check. None has a stale read. */
class SimulationKnownIssuesTest {
  private static final long LOST_RESULT_SEED = 1976;
  private static final long LATE_RESUMPTION_SEED = 8_004_242;

  /** A seed of {@code LONG_LEASE_OUTAGES} with three holders of 4 s above a store of 1 s. */
  static final long LATE_RESULT_SEED = 246;

  /** The simulator reports this violation only after every other check has passed. */
  static final String LATE_RESULT_MESSAGE = "but is at most 1 s late";

  @Test
  @ExpectedToFail(
      value = "A long series of short partitions can cost an unchanged result",
      withExceptions = AssertionError.class)
  void resultsSurviveAnIntermittentPartition() {
    assertNoViolation(Scenario.OUTAGES, LOST_RESULT_SEED, "after INTERMITTENT_PARTITION");
  }

  @Test
  @ExpectedToFail(
      value = "After a reset, each level waits until a shorter lease reaches its lease limit (R6)",
      withExceptions = AssertionError.class)
  void resultsReturnInTimeAfterAResetWithMixedLeases() {
    assertNoViolation(Scenario.LONG_LEASE_OUTAGES, LATE_RESULT_SEED, LATE_RESULT_MESSAGE);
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
