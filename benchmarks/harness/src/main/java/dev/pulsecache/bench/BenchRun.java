package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.BenchCluster;
import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.cluster.ClusterSampler;
import dev.pulsecache.bench.cluster.CollectorLog;
import dev.pulsecache.bench.cluster.CpuLayout;
import dev.pulsecache.bench.cluster.RowLoader;
import dev.pulsecache.bench.cluster.ServerBuild;
import dev.pulsecache.bench.cluster.UsageLog;
import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.database.WorkloadDatabase;
import dev.pulsecache.bench.fault.FaultInjector;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.goodput.ConstantLoadProber;
import dev.pulsecache.bench.goodput.GoodputSearch;
import dev.pulsecache.bench.goodput.OverloadExperiment;
import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.bench.load.LoadGenerator;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.load.TrafficShare;
import dev.pulsecache.bench.multihost.HostCounters;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.Measurements;
import dev.pulsecache.bench.report.RunRecord;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One benchmark on this machine: starts the cluster, offers the load and injects the faults, reads
 * the final state, stops the cluster and checks the history.
 *
 * @param workload the deployment's workload, possibly with other traffic and faults
 * @param directory receives the cluster's state, its logs, the history and the report
 */
record BenchRun(
    Setup setup,
    Workload workload,
    List<Fault> randomFaults,
    Traffic traffic,
    RunDirectory directory) {
  /** Time for the generator and the sampler to start before the first request is due. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private static final int PROGRESS_INTERVAL_S = 5;
  private static final int MIN_AVAILABLE_MEMORY_PERCENT = 2;
  private static final String HISTORY_FILE = "history.bin";

  /** What the runs of one command share. {@code serverBuild} is null for this build. */
  record Setup(
      WorkloadDeployment deployment,
      @Nullable ServerBuild serverBuild,
      CpuLayout cpus,
      Balancing balancing,
      Consumer<String> progressLog) {}

  /** What determines the request rates. */
  sealed interface Traffic {
    Traffic WORKLOAD = new WorkloadRates();
    Traffic GOODPUT_SEARCH = new Search(null, /* testsOverload= */ false);

    record WorkloadRates() implements Traffic {}

    /** Unless {@code probeCount} is null, it fixes the number of full-length probes. */
    record Search(@Nullable Integer probeCount, boolean testsOverload) implements Traffic {}
  }

  /** Runs a workload in a temporary directory. */
  static BenchReport runTemporary(Setup setup, Workload workload, Traffic traffic)
      throws IOException, InterruptedException {
    try (var directory = new RunDirectory(null)) {
      return new BenchRun(setup, workload, List.of(), traffic, directory).runBenchmark(null);
    }
  }

  /** Returns the checked report. {@code baseline} is that of the same load in mode {@code off}. */
  BenchReport runBenchmark(@Nullable BenchReport baseline)
      throws IOException, InterruptedException {
    MemoryGuard.runGuarded(
        HostCounters::readAvailableMemoryBytes,
        HostCounters.getTotalMemoryBytes() / 100 * MIN_AVAILABLE_MEMORY_PERCENT,
        () -> recordRun(baseline));
    new RunHistories(
            setup.deployment.workloadFile().mergedText(),
            workload.scale(),
            0,
            List.of(new RunHistories.History(HISTORY_FILE, List.of())))
        .writeIndex(directory.path);
    setup.progressLog.accept("checking the history");
    return RunHistories.checkRun(directory.path, setup.progressLog);
  }

  private void recordRun(@Nullable BenchReport baseline) throws IOException, InterruptedException {
    try (WorkloadDatabase database = startDatabase();
        BenchCluster servers = startServers(database);
        var history = new HistoryWriter(directory.path.resolve(HISTORY_FILE))) {
      servers.setDatabase(database);
      CpuLayout.setOwnAffinity(setup.cpus.getGeneratorCpus());
      try (var inspector = new ClusterInspector(servers::getConfig)) {
        inspector.waitForPreferredLeaders(System.nanoTime(), setup.progressLog);
        if (database == null) {
          new RowLoader(workload, servers.getConfig(), inspector).loadRows(setup.progressLog);
        }
      }
      driveCluster(servers, history)
          .createReport(baseline)
          .writeJson(directory.path.resolve(RunHistories.REPORT_FILE));
    } finally {
      CpuLayout.setOwnAffinity(setup.cpus.allCpus());
    }
  }

  /** Returns null for the built-in store. */
  private @Nullable WorkloadDatabase startDatabase() throws IOException, InterruptedException {
    WorkloadDatabase database =
        setup.deployment.createDatabase(
            setup.cpus.getServerCpuList(), !workload.faults().isEmpty());
    if (database != null) {
      directory.runBeforeClose(database::close);
      database.stopAfterJvmExit();
      setup.progressLog.accept("starting and loading PostgreSQL");
      database.startServers(setup.deployment.isTracked());
    }
    return database;
  }

  private BenchCluster startServers(@Nullable WorkloadDatabase database)
      throws IOException, InterruptedException {
    setup.progressLog.accept("starting the cluster");
    var collectorLog = new CollectorLog(directory.path.resolve("collector-logs"));
    String cpuList = setup.cpus.getServerCpuList();
    if (setup.serverBuild != null) {
      BenchCluster servers =
          setup.serverBuild.startProcesses(setup.deployment, directory.path, cpuList, collectorLog);
      directory.runBeforeClose(servers::close);
      return servers;
    }
    boolean hasFaults = !randomFaults.isEmpty() || !workload.faults().isEmpty();
    return BenchCluster.startProcesses(
        directory.isTemporary ? null : directory.path,
        setup.deployment.createClusterFile(
            directory.path, database == null ? null : database.getUrl()),
        setup.deployment.createLaunchOptions(hasFaults).withCpuList(cpuList),
        collectorLog);
  }

  private RunRecord driveCluster(BenchCluster servers, HistoryWriter history)
      throws IOException, InterruptedException {
    int processCount = servers.getConfig().getProcesses().size();
    // The remaining cores are for the sampler, the history writer and the collector.
    int threadCount = Math.ceilDiv(setup.cpus.getGeneratorCpus().size() * 3, 4);
    var clock = RunClock.startAfter(START_DELAY);
    var usage = new UsageLog();
    try (var inspector = new ClusterInspector(servers::getConfig);
        var _ = startSampler(servers, clock, usage, history.createRecorder());
        var generator =
            new LoadGenerator(
                workload,
                servers::getConfig,
                setup.balancing,
                history,
                clock,
                threadCount,
                TrafficShare.ALL);
        var injector = new FaultInjector(workload, servers, inspector, clock, setup.progressLog)) {
      double roundTripMs = inspector.measureRoundTripMs();
      var measurements =
          new Measurements(generator.getStatistics(), usage, servers.getConfig().zones());
      injector.scheduleFaults(workload.faults(), false);
      injector.scheduleFaults(randomFaults, true);
      GoodputResult search = null;
      if (!(traffic instanceof Traffic.Search options)) {
        offerTraffic(generator, measurements, clock);
      } else {
        search =
            searchGoodput(
                options,
                new ConstantLoadProber(
                    workload, generator, measurements, servers, setup.cpus, clock),
                injector);
      }
      int endS = (int) clock.getTimeS();
      usage.waitUntilComplete(endS);
      List<FaultOutcome> faults = List.copyOf(injector.finishFaults().values());

      setup.progressLog.accept("reading the final state");
      var finalState = new FinalStateRecorder(workload, history);
      List<String> failures = new ArrayList<>(finalState.replayRecentReads(generator, endS));
      if (generator.getStatistics().getWindow(0, endS + 1).getErrorShare() > 0) {
        finalState.recordLoggedPuts(inspector, servers.getConfig(), clock);
      }
      failures.addAll(recordFinalRows(finalState, servers, inspector));
      failures.addAll(FaultOutcome.describeFailures(faults));
      failures.addAll(servers.describeExitedProcesses());
      servers.findOutOfMemoryIds().stream()
          .map(Event.OutOfMemory::new)
          .forEach(history.createRecorder()::recordEvent);
      return new RunRecord(
          workload,
          setup.deployment.mode(),
          setup.deployment.codec(),
          setup.deployment.store(),
          setup.balancing,
          processCount,
          setup.cpus.serverCoreCount(),
          roundTripMs,
          setup.deployment.zoneRoundTrip(),
          search == null ? workload.durationS() : endS,
          measurements,
          faults,
          search,
          List.of(),
          failures);
    }
  }

  /** Returns a failure if a loaded row is missing. */
  private List<String> recordFinalRows(
      FinalStateRecorder finalState, BenchCluster servers, ClusterInspector inspector)
      throws IOException, InterruptedException {
    Optional<WorkloadDatabase> database = servers.findDatabase();
    if (database.isPresent()) {
      return database.get().readChangedRows(finalState::recordRow);
    }
    finalState.recordFinalRows(inspector, setup.deployment.codec());
    return new RowLoader(workload, servers.getConfig(), inspector).verifyRowCount();
  }

  private static ClusterSampler startSampler(
      BenchCluster servers, RunClock clock, UsageLog usage, Recorder recorder) {
    return new ClusterSampler(
        servers,
        clock,
        (timeS, samples) -> {
          samples.forEach(usage::addSample);
          samples.forEach(sample -> sample.toMemoryEvent().ifPresent(recorder::recordEvent));
          usage.markComplete(timeS);
        });
  }

  private GoodputResult searchGoodput(
      Traffic.Search options, ConstantLoadProber prober, FaultInjector injector)
      throws IOException, InterruptedException {
    var searcher = new GoodputSearch(prober, workload.warmupS(), setup.progressLog);
    Integer probeCount = options.probeCount;
    GoodputResult search =
        probeCount == null ? searcher.findGoodput() : searcher.findGoodput(probeCount);
    GoodputResult.Capacity goodput = search.goodput();
    return options.testsOverload && goodput != null
        ? search.withOverload(
            new OverloadExperiment(prober, injector).runExperiment(goodput.confirmation()))
        : search;
  }

  private void offerTraffic(LoadGenerator generator, Measurements measurements, RunClock clock)
      throws IOException, InterruptedException {
    Thread progressThread = Thread.startVirtualThread(() -> printProgress(measurements));
    try {
      generator.runStreams(workload.streams(), workload.durationS());
      clock.sleepUntil(workload.durationS());
    } finally {
      progressThread.interrupt();
    }
  }

  private void printProgress(Measurements measurements) {
    try {
      for (int endS = PROGRESS_INTERVAL_S; !Thread.interrupted(); endS += PROGRESS_INTERVAL_S) {
        setup.progressLog.accept(
            "%4d s %s"
                .formatted(
                    endS, measurements.awaitPeriod(endS - PROGRESS_INTERVAL_S, endS).formatLine()));
      }
    } catch (InterruptedException _) {
      // The traffic has ended.
    }
  }
}
