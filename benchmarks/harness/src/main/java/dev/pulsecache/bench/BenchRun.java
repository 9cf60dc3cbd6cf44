package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.cluster.ClusterSampler;
import dev.pulsecache.bench.cluster.CpuLayout;
import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.fault.FaultInjector;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.LoadGenerator;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.load.TrafficShare;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.Measurements;
import dev.pulsecache.bench.report.RunRecord;
import dev.pulsecache.checker.HistoryChecker;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One benchmark on this machine: starts the cluster, offers the load and injects the faults, reads
 * the final state, stops the cluster and checks the history.
 *
 * @param directory receives the cluster's state, its logs and the history
 * @param baseline the report of the same load in mode {@code off}, if any
 */
record BenchRun(
    WorkloadDeployment deployment,
    CpuLayout cpus,
    RunDirectory directory,
    List<Fault> randomFaults,
    boolean findsGoodput,
    boolean testsOverload,
    @Nullable BenchReport baseline,
    Consumer<String> progressLog) {
  /** Time for the generator and the sampler to start before the first request is due. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private static final int PROGRESS_INTERVAL_S = 5;

  BenchReport runBenchmark() throws IOException, InterruptedException {
    Path historyFile = directory.path.resolve("history.bin");
    boolean hasFaults = !randomFaults.isEmpty() || !getWorkload().faults().isEmpty();
    LaunchOptions options =
        deployment.createLaunchOptions(hasFaults).withCpuList(cpus.getServerCpuList());
    RunRecord run;
    progressLog.accept("starting the cluster");
    try (var cluster =
            LocalCluster.startOwned(
                directory.isTemporary ? null : directory.path,
                deployment.createClusterFile(directory.path),
                options);
        var history = new HistoryWriter(historyFile)) {
      CpuLayout.setOwnAffinity(cpus.getGeneratorCpus());
      run = driveCluster(cluster, history);
    } finally {
      CpuLayout.setOwnAffinity(cpus.allCpus());
    }
    progressLog.accept("checking the history");
    return run.createReport(
        HistoryChecker.checkHistory(getWorkload(), historyFile, cpus.allCpus().size()), baseline);
  }

  private RunRecord driveCluster(LocalCluster cluster, HistoryWriter history)
      throws IOException, InterruptedException {
    Workload workload = getWorkload();
    int processCount = cluster.getConfig().getProcesses().size();
    // The remaining cores are for the sampler, the history writer and the collector.
    int threadCount = Math.ceilDiv(cpus.getGeneratorCpus().size() * 3, 4);
    var clock = RunClock.startAfter(START_DELAY);
    try (var inspector = new ClusterInspector(cluster::getConfig);
        var sampler = new ClusterSampler(cluster::getConfig, clock, history.createRecorder());
        var generator =
            new LoadGenerator(
                workload, cluster::getConfig, history, clock, threadCount, TrafficShare.ALL);
        var injector = new FaultInjector(workload, cluster, inspector, clock, progressLog)) {
      double roundTripMs = inspector.measureRoundTripMs();
      var measurements = new Measurements(generator.getStatistics(), sampler);
      injector.scheduleFaults(workload.faults(), false);
      injector.scheduleFaults(randomFaults, true);
      GoodputResult goodput = offerTraffic(generator, measurements, clock, injector);
      int endS = (int) clock.getTimeS();
      List<FaultOutcome> faults = injector.finishFaults();

      progressLog.accept("reading the final state");
      var finalState = new FinalStateRecorder(workload, history);
      List<String> failures = new ArrayList<>(finalState.replayRecentReads(generator, endS));
      finalState.recordFinalRows(inspector);
      faults.stream()
          .filter(fault -> fault.injected() && fault.error() != null)
          .forEach(
              fault ->
                  failures.add(
                      fault.action()
                          + " of "
                          + fault.targets()
                          + " was not undone: "
                          + fault.error()));
      inspectProcesses(cluster, history.createRecorder(), failures);
      return new RunRecord(
          workload,
          deployment.mode(),
          processCount,
          cpus.serverCoreCount(),
          roundTripMs,
          measurements,
          faults,
          goodput,
          failures);
    }
  }

  private @Nullable GoodputResult offerTraffic(
      LoadGenerator generator, Measurements measurements, RunClock clock, FaultInjector injector)
      throws IOException, InterruptedException {
    Workload workload = getWorkload();
    Thread progressThread = Thread.startVirtualThread(() -> printProgress(measurements));
    try {
      if (findsGoodput) {
        var prober = new ConstantLoadProber(workload, generator, measurements, clock);
        prober.runWarmup();
        GoodputResult goodput = new GoodputSearch(prober, progressLog).findGoodput();
        return testsOverload && goodput.confirmed()
            ? goodput.withOverload(
                new OverloadExperiment(prober, injector).runExperiment(goodput.probes().getLast()))
            : goodput;
      }
      generator.runStreams(workload.streams(), workload.durationS());
      clock.sleepUntil(workload.durationS());
      return null;
    } finally {
      progressThread.interrupt();
    }
  }

  private void printProgress(Measurements measurements) {
    try {
      for (int endS = PROGRESS_INTERVAL_S; !Thread.interrupted(); endS += PROGRESS_INTERVAL_S) {
        progressLog.accept(
            "%4d s %s"
                .formatted(
                    endS, measurements.getPeriod(endS - PROGRESS_INTERVAL_S, endS).formatLine()));
      }
    } catch (InterruptedException _) {
      // The traffic has ended.
    }
  }

  /** Finds the processes that ran out of memory or exited by themselves. */
  private static void inspectProcesses(
      LocalCluster cluster, Recorder recorder, List<String> failures) throws IOException {
    for (ProcessConfig process : cluster.getConfig().getProcesses()) {
      try (Stream<String> log =
          Files.lines(cluster.getLogFile(process.id()), StandardCharsets.ISO_8859_1)) {
        if (log.anyMatch(Pattern.compile("OutOf(Direct)?MemoryError").asPredicate())) {
          recorder.recordEvent(new Event.OutOfMemory(process.id()));
        }
      }
      if (cluster.getPid(process.id()).isEmpty()) {
        failures.add(process.id() + " was not running at the end; --state-dir keeps its log");
      }
    }
  }

  private Workload getWorkload() {
    return deployment.workloadFile().workload();
  }
}
