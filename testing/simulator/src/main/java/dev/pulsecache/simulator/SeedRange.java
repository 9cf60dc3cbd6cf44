package dev.pulsecache.simulator;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;

/** The combined result of the simulations of consecutive seeds. */
final class SeedRange {
  final Coverage coverage = new Coverage();
  final SortedMap<Long, String> failuresBySeed = new TreeMap<>();

  private SeedRange() {}

  static SeedRange runSeeds(Scenario scenario, long firstSeed, long seedCount, int threadCount) {
    var range = new SeedRange();
    LongStream seeds = LongStream.range(firstSeed, firstSeed + seedCount).parallel();
    try (var pool = new ForkJoinPool(threadCount)) {
      pool.submit(() -> seeds.forEach(seed -> range.runSeed(scenario, seed))).join();
    }
    return range;
  }

  private void runSeed(Scenario scenario, long seed) {
    try {
      addCoverage(Simulation.runSeed(scenario, seed, null));
    } catch (InvariantViolation | RuntimeException e) {
      addFailure(seed, e);
    }
  }

  private synchronized void addCoverage(Coverage seedCoverage) {
    coverage.addAll(seedCoverage);
  }

  private synchronized void addFailure(long seed, Throwable failure) {
    failuresBySeed.put(seed, failure.toString());
  }
}
