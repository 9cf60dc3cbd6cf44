package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that violate the survival or the liveness check. None has a stale read. */
class SimulationKnownIssuesTest {
  private static final long LATE_RESUMPTION_SEED = 8_063_576;

  /** A seed of {@code OUTAGES}, whose results return one level at a time. */
  static final long LATE_RESULT_SEED = 121;

  /** The simulator reports this violation only after every other check has passed. */
  static final String LATE_RESULT_MESSAGE = "s late";

  @Test
  @ExpectedToFail(
      value = "After a reset, each level waits until its new link reaches its lease limit (R6)",
      withExceptions = AssertionError.class)
  void resultsReturnInTimeAfterAReset() {
    assertNoViolation(Scenario.OUTAGES, LATE_RESULT_SEED, LATE_RESULT_MESSAGE);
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
