package dev.pulsecache.simulator;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "simulate",
    description = "Runs the protocol under random faults, one simulation per seed.",
    footer = "simulate scale --help describes the simulation of the real runtime.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class SimulatorCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_FAILURES = 20;

  @Option(names = "--scenario", description = "One of ${COMPLETION-CANDIDATES}.")
  Scenario scenario = Scenario.FAULTS;

  @Option(names = "--first-seed", description = "The first seed of the range.")
  long firstSeed = 0;

  @Option(names = "--seeds", description = "The number of seeds.")
  long seedCount = 10_000;

  @Option(names = "--threads", description = "The number of threads.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--replay", description = "Runs only this seed and prints its trace.")
  @Nullable Long replayedSeed;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulatorCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() {
    if (replayedSeed != null) {
      Simulation.runSeed(scenario, replayedSeed, System.out::println);
      return ExitCode.OK;
    }
    if (seedCount < 1 || threadCount < 1) {
      System.err.printf(
          "--seeds (%d) and --threads (%d) must be at least 1%n", seedCount, threadCount);
      return ExitCode.USAGE;
    }
    SeedRange range = SeedRange.runSeeds(scenario, firstSeed, seedCount, threadCount);
    for (Enum<?> counter : Coverage.getCounters()) {
      System.out.printf(
          "%,15d %s.%s%n",
          range.coverage.getCount(counter), counter.getDeclaringClass().getSimpleName(), counter);
    }
    range.failuresBySeed.entrySet().stream()
        .limit(MAX_PRINTED_FAILURES)
        .forEach(
            failure -> System.out.printf("seed %d: %s%n", failure.getKey(), failure.getValue()));
    System.out.printf("%,d of %,d seeds failed%n", range.failuresBySeed.size(), seedCount);
    return range.failuresBySeed.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
