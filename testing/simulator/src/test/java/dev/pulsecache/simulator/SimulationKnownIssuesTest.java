package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that violate the liveness check. None has a stale read. */
class SimulationKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "With mixed leases and a deep graph, a result is suspended at the recovery's limit",
      withExceptions = AssertionError.class)
  void resultsResumeInTimeWithMixedLeases() {
    assertNoViolation(Scenario.FAULTS, 8694, "has 1 suspended results");
  }

  @Test
  @ExpectedToFail(
      value = "With two steps per slice, a drain of many guards takes over 90 ms",
      withExceptions = AssertionError.class)
  void drainEndsInTimeWithSmallSlices() {
    assertNoViolation(Scenario.LONG_LEASE_FAULTS, 20_592, "the drain of");
  }

  private static void assertNoViolation(Scenario scenario, long seed, String message) {
    assertThat(SeedRange.runSeeds(scenario, seed, 1, 1).failuresBySeed.toString())
        .doesNotContain(message);
  }
}
