package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationTest {
  private static final int FAULT_SEED_COUNT = 1500;
  private static final int OUTAGE_SEED_COUNT = 400;

  /** Replay a failing seed with {@code bin/simulate --scenario NAME --replay SEED}. */
  @Test
  void seedsKeepEveryInvariantAndReachEveryPath() {
    SeedRange faults = SeedRange.runSeeds(Scenario.FAULTS, 0, FAULT_SEED_COUNT, 2);
    SeedRange outages = SeedRange.runSeeds(Scenario.OUTAGES, 0, OUTAGE_SEED_COUNT, 2);
    SeedRange exits = SeedRange.runSeeds(Scenario.DEFAULT_LEASE_FAULTS, 0, FAULT_SEED_COUNT, 2);

    assertThat(exits.failuresBySeed).as("--scenario default_lease_faults").isEmpty();
    assertThat(faults.failuresBySeed).as("--scenario faults").isEmpty();
    assertThat(outages.failuresBySeed).as("--scenario outages").isEmpty();
    assertThat(Coverage.getCounters())
        .allMatch(
            counter ->
                Stream.of(faults, outages, exits)
                    .anyMatch(range -> range.coverage.getCount(counter) > 0));
  }

  @ParameterizedTest
  @CsvSource({"LONG_LEASE_FAULTS, 1500", "LONG_LEASE_OUTAGES, 400", "DEFAULT_LEASE_OUTAGES, 400"})
  void seedsKeepEveryInvariantWithOtherLeases(Scenario scenario, int seedCount) {
    assertThat(SeedRange.runSeeds(scenario, 0, seedCount, 2).failuresBySeed).isEmpty();
  }

  /** Each of these seeds has violated liveness, survival or a memory budget. */
  @ParameterizedTest
  @CsvSource({
    "FAULTS, 204407",
    "OUTAGES, 41419",
    "FAULTS, 342019",
    "FAULTS, 385430",
    "FAULTS, 415594",
    "FAULTS, 472563",
    "FAULTS, 497699",
    "FAULTS, 627812",
    "FAULTS, 759834",
    "FAULTS, 901638",
    "OUTAGES, 214",
    "OUTAGES, 1308",
    "OUTAGES, 1311",
    "OUTAGES, 1397",
    "OUTAGES, 1596",
    "OUTAGES, 1976",
    "OUTAGES, 2016",
    "OUTAGES, 2511",
    "OUTAGES, 2655",
    "OUTAGES, 3397",
    "OUTAGES, 9339",
    "OUTAGES, 28938",
    "OUTAGES, 51679",
    "OUTAGES, 56090",
    "OUTAGES, 417856",
    "LONG_LEASE_OUTAGES, 448",
    "LONG_LEASE_OUTAGES, 8694",
    "DEFAULT_LEASE_FAULTS, 8004242",
    "DEFAULT_LEASE_FAULTS, 8063576",
    "DEFAULT_LEASE_OUTAGES, 1149",
    "DEFAULT_LEASE_OUTAGES, 12381",
    "DEFAULT_LEASE_OUTAGES, 13827",
    "DEFAULT_LEASE_OUTAGES, 25114",
    "DEFAULT_LEASE_OUTAGES, 114005"
  })
  void regressionSeedKeepsEveryInvariant(Scenario scenario, long seed) {
    assertThat(SeedRange.runSeeds(scenario, seed, 1, 1).failuresBySeed).isEmpty();
  }

  /** Without repeated lease requests, this seed leaves a link in AWAITING_LEASE permanently. */
  @Test
  void hitsResumeAfterAnUnansweredLeaseRequest() {
    assertThat(SeedRange.runSeeds(Scenario.FAULTS, 545_269, 1, 1).failuresBySeed).isEmpty();
  }

  @Test
  void seedDeterminesTheTrace() {
    assertThat(recordTrace(1)).isEqualTo(recordTrace(1)).isNotEqualTo(recordTrace(2));
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    Simulation.runSeed(Scenario.OUTAGES, seed, trace::add);
    return trace;
  }
}
