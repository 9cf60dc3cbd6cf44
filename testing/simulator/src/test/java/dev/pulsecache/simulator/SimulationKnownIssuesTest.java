package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that violate the survival or the liveness check. None has a stale read. */
class SimulationKnownIssuesTest {
  private static final long SLOW_WRITE_SEED = 8_000_759;

  /** A seed of {@code DEFAULT_LEASE_OUTAGES}, whose results return one level at a time. */
  static final long LATE_RESULT_SEED = 318;

  /** The simulator reports this violation only after every other check has passed. */
  static final String LATE_RESULT_MESSAGE = "s late";

  @Test
  @ExpectedToFail(
      value = "After a reset, each level waits until its new link reaches its lease limit (R6)",
      withExceptions = AssertionError.class)
  void resultsReturnInTimeAfterAReset() {
    assertNoViolation(Scenario.DEFAULT_LEASE_OUTAGES, LATE_RESULT_SEED, LATE_RESULT_MESSAGE);
  }

  @Test
  @ExpectedToFail(
      value = "The recovery from short faults can outlast its limit",
      withExceptions = AssertionError.class)
  void clusterRecoversInTimeAfterShortFaults() {
    assertNoViolation(Scenario.DEFAULT_LEASE_FAULTS, SLOW_WRITE_SEED, "LIVENESS");
  }

  private static void assertNoViolation(Scenario scenario, long seed, String message) {
    assertThat(SeedRange.runSeeds(scenario, seed, 1, 1).failuresBySeed.toString())
        .doesNotContain(message);
  }
}
