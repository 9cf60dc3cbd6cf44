package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.ServerBuild;
import dev.pulsecache.bench.cluster.StoreKind;
import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.fault.RandomFaults;
import dev.pulsecache.bench.goodput.OverloadExperiment;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.HtmlReport;
import dev.pulsecache.bench.report.TextReport;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pulse bench}. Progress goes to standard error and the report to standard output. */
@Command(
    name = "bench",
    description =
        "Starts a cluster, runs a workload over HTTP, checks every reply, reports and stops.",
    sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
  @Mixin TrafficOptions trafficOptions = new TrafficOptions();

  @Option(
      names = "--find-goodput",
      description = "Searches for the highest rate within the latency and error limits.")
  boolean findsGoodput;

  @Option(
      names = "--probes",
      paramLabel = "N",
      description =
          "Limits --find-goodput to N probes of 30 s after the warm-up, and omits the error limit.")
  @Nullable Integer probeCount;

  @Option(
      names = "--test-overload",
      description =
          "After --find-goodput, drops all caches at 70%% of it, offers twice it, and starts a cold cluster at 70%% of it.")
  boolean testsOverload;

  @Mixin MachineOptions machineOptions = new MachineOptions();

  @Option(
      names = "--server-build",
      paramLabel = "DIR",
      description =
          "Runs the servers of another checkout, to compare builds under one load and search.")
  @Nullable Path serverBuildDirectory;

  @Option(
      names = "--random-faults",
      paramLabel = "N",
      description = "Adds N random faults, spread over the scored period.")
  int randomFaultCount;

  @Option(
      names = "--fault-seed",
      paramLabel = "SEED",
      description = "Seed of the random faults. Default: the workload's seed.")
  @Nullable Long faultSeed;

  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Also writes the report as JSON, with a per-second timeline.")
  @Nullable Path jsonFile;

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Also writes the report as a page with charts over time.")
  @Nullable Path htmlFile;

  @Option(
      names = "--baseline",
      paramLabel = "FILE",
      description = "The JSON report of the same run in mode off, for max_cpu_vs_uncached.")
  @Nullable Path baselineFile;

  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      description =
          "A new or empty directory that keeps the logs, data and history. Default: a temporary one.")
  @Nullable Path stateDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorkloadOptions.checkRange("--random-faults", randomFaultCount, 0, 100_000);
    WorkloadDeployment deployment = trafficOptions.createDeployment();
    Workload workload = deployment.workloadFile().workload();
    checkOptions(workload);
    if (serverBuildDirectory != null && deployment.store() != StoreKind.BUILTIN) {
      throw new InvalidInputException("--server-build excludes --store " + deployment.store());
    }
    BenchReport baseline = baselineFile == null ? null : readBaseline(baselineFile, deployment);
    BenchRun.Setup setup =
        machineOptions.createSetup(
            deployment,
            serverBuildDirectory == null ? null : new ServerBuild(serverBuildDirectory),
            trafficOptions.getBalancing(deployment));
    List<Fault> randomFaults =
        new RandomFaults(
                workload,
                deployment.shardCount(),
                Objects.requireNonNullElse(faultSeed, workload.seed()))
            .drawFaults(randomFaultCount);
    BenchReport report;
    try (var directory = new RunDirectory(stateDirectory)) {
      report =
          new BenchRun(setup, workload, randomFaults, getTraffic(), directory)
              .runBenchmark(baseline);
    }
    GoodputResult.Capacity goodput = report.findGoodput();
    if (testsOverload && goodput != null) {
      Workload coldStart = OverloadExperiment.createColdStart(workload, goodput.confirmation());
      report =
          report.withColdStart(
              OverloadExperiment.summarizeColdStart(
                  BenchRun.runTemporary(setup, coldStart, BenchRun.Traffic.WORKLOAD)));
    }
    System.out.print(TextReport.formatReport(report));
    if (jsonFile != null) {
      report.writeJson(jsonFile);
    }
    if (htmlFile != null) {
      Files.writeString(htmlFile, HtmlReport.formatReport(report));
    }
    return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private BenchRun.Traffic getTraffic() {
    return findsGoodput
        ? new BenchRun.Traffic.Search(probeCount, testsOverload)
        : BenchRun.Traffic.WORKLOAD;
  }

  private void checkOptions(Workload workload) {
    WorkloadOptions.checkRange(
        "--warmup",
        trafficOptions.warmupS,
        0,
        findsGoodput ? Workload.MAX_DURATION_S : workload.durationS() - 1);
    if ((findsGoodput || serverBuildDirectory != null)
        && (randomFaultCount > 0 || !workload.faults().isEmpty())) {
      throw new InvalidInputException(
          (findsGoodput ? "--find-goodput" : "--server-build") + ": expected a run without faults");
    }
    if (testsOverload && !findsGoodput) {
      throw new InvalidInputException("--test-overload needs --find-goodput");
    }
    WorkloadOptions.checkRange("--probes", probeCount, 1, 100);
    if (probeCount != null && !findsGoodput) {
      throw new InvalidInputException("--probes needs --find-goodput");
    }
    checkWritable("--json", jsonFile);
    checkWritable("--html", htmlFile);
  }

  private static void checkWritable(String option, @Nullable Path file) {
    if (file != null) {
      Path target = Files.exists(file) ? file : file.toAbsolutePath().resolveSibling("");
      if (Files.isDirectory(file) || !Files.isWritable(target)) {
        throw new InvalidInputException(option + ": cannot write " + file);
      }
    }
  }

  private static BenchReport readBaseline(Path file, WorkloadDeployment deployment) {
    Workload workload = deployment.workloadFile().workload();
    BenchReport baseline = BenchReport.readJson(file);
    List<Object> expected =
        List.of(
            workload.name(),
            BenchmarkMode.OFF.toString(),
            deployment.codec().toString(),
            deployment.store().toString(),
            workload.scale());
    List<Object> actual =
        Arrays.asList(
            baseline.workload(),
            baseline.mode(),
            baseline.codec(),
            baseline.store(),
            baseline.scale());
    if (!actual.equals(expected)) {
      throw new InvalidInputException(
          "%s: expected workload, mode, codec, store and scale %s, found %s"
              .formatted(file, expected, actual));
    }
    return baseline;
  }
}
