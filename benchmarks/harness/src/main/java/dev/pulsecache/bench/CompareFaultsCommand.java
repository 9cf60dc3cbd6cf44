package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.goodput.OverloadExperiment;
import dev.pulsecache.bench.goodput.StreamRates;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.FaultComparison;
import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.TextReport;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pulse compare-faults}. */
@Command(
    name = "compare-faults",
    description =
        "Runs a workload's faults with and without the cache, each at 70%% of its own goodput, and compares the failed reads.",
    sortOptions = false)
public final class CompareFaultsCommand implements Callable<Integer> {
  @Mixin TrafficOptions trafficOptions = new TrafficOptions();
  @Mixin MachineOptions machineOptions = new MachineOptions();

  @Option(
      names = "--cached-capacity",
      paramLabel = "X",
      description =
          "The goodput with the cache, as a multiple of the workload's rate. Default: searched.")
  @Nullable Double cachedCapacity;

  @Option(names = "--uncached-capacity", paramLabel = "X", description = "The same for mode off.")
  @Nullable Double uncachedCapacity;

  @Option(
      names = "--report-dir",
      paramLabel = "DIR",
      description = "Receives the JSON report of each run.")
  @Nullable Path reportDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorkloadOptions.checkRange("--cached-capacity", cachedCapacity, 1e-9, 1e6);
    WorkloadOptions.checkRange("--uncached-capacity", uncachedCapacity, 1e-9, 1e6);
    WorkloadDeployment deployment = trafficOptions.createDeployment();
    Workload workload = deployment.workloadFile().workload();
    WorkloadOptions.checkRange("--warmup", workload.warmupS(), 0, workload.durationS() - 1);
    if (workload.faults().isEmpty()) {
      throw new InvalidInputException(
          "workload " + workload.name() + ": expected faults, found none");
    }
    if (reportDirectory != null) {
      Files.createDirectories(reportDirectory);
    }
    BenchReport cached = runFaults(deployment, cachedCapacity);
    BenchReport uncached = runFaults(deployment.withMode(BenchmarkMode.OFF), uncachedCapacity);
    var comparison = new FaultComparison(cached, uncached);
    System.out.print(comparison.formatTable());
    return comparison.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private BenchReport runFaults(WorkloadDeployment deployment, @Nullable Double knownCapacity)
      throws IOException, InterruptedException {
    BenchRun.Setup setup =
        machineOptions.createSetup(deployment, null, trafficOptions.getBalancing(deployment));
    Workload workload = deployment.workloadFile().workload();
    double capacity = knownCapacity == null ? findCapacity(setup, workload) : knownCapacity;
    return runBenchmark(
        setup,
        workload.withStreams(
            StreamRates.multiplyRates(workload, OverloadExperiment.RECOVERY_LOAD * capacity)),
        BenchRun.Traffic.WORKLOAD,
        "faults");
  }

  private double findCapacity(BenchRun.Setup setup, Workload workload)
      throws IOException, InterruptedException {
    BenchReport report =
        runBenchmark(
            setup, workload.withFaults(List.of()), BenchRun.Traffic.GOODPUT_SEARCH, "goodput");
    GoodputResult.Capacity goodput = report.findGoodput();
    if (goodput == null) {
      throw new IOException("mode " + report.mode() + " has no goodput without a violation");
    }
    return goodput.confirmation().rateFactor();
  }

  private BenchReport runBenchmark(
      BenchRun.Setup setup, Workload workload, BenchRun.Traffic traffic, String name)
      throws IOException, InterruptedException {
    BenchReport report = BenchRun.runTemporary(setup, workload, traffic);
    System.out.println(TextReport.formatReport(report));
    if (reportDirectory != null) {
      report.writeJson(reportDirectory.resolve(report.mode() + "-" + name + ".json"));
    }
    return report;
  }
}
