package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.FinalStateRecorder;
import dev.pulsecache.bench.RunHistories;
import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.cluster.RowLoader;
import dev.pulsecache.bench.cluster.StoreKind;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.multihost.CoordinatorMessages.Arrival;
import dev.pulsecache.bench.multihost.CoordinatorMessages.FileKind;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.Measurements;
import dev.pulsecache.bench.report.RunRecord;
import dev.pulsecache.bench.report.TextReport;
import dev.pulsecache.checker.SampledClockBounds;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Takes the participants through the {@link Stage}s of one run. The report is written as soon as
 * the traffic has ended, so that no later failure loses the figures. Used once.
 */
final class CoordinatedRun {
  private static final String HISTORY_FILE = "coordinator.history";

  /** The time for the generators' last report of a period to arrive. */
  private static final double PROGRESS_LAG_S = 2.5;

  /** How long a host may take to undo its faults or inspect its processes. */
  private static final Duration HOST_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration GENERATOR_TIMEOUT = Duration.ofMinutes(4);
  private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(30);

  private final Plan plan;
  private final ClusterConfig config;
  private final Workload workload;
  private final Path directory;
  private final Consumer<String> progressLog;
  private final Barriers barriers;
  private final LoadStatistics requests;
  private final List<String> failures = new ArrayList<>();
  private final List<String> lostHosts = new ArrayList<>();
  private double roundTripMs;

  CoordinatedRun(Plan plan, ClusterConfig config, Path directory, Consumer<String> progressLog) {
    this.plan = plan;
    this.config = config;
    this.directory = directory;
    this.progressLog = progressLog;
    workload = plan.parseWorkload();
    barriers = new Barriers(progressLog);
    requests = new LoadStatistics(workload.objectives());
  }

  /** Leaves everything that {@link RunHistories#checkRun} needs in the directory. */
  void recordRun() throws IOException, InterruptedException {
    try (var history = new HistoryWriter(directory.resolve(HISTORY_FILE));
        var inspector = new ClusterInspector(() -> config)) {
      var monitor = new ProgressMonitor(config, history.createRecorder());
      try (var server = new CoordinatorServer(plan, config, directory, barriers, monitor)) {
        try {
          startServers(inspector);
          RunClock clock = server.startClock();
          followTraffic(clock, monitor);
          collectStatistics(monitor);
          waitForAll(Stage.REPLAYED, plan.listGenerators(), GENERATOR_TIMEOUT);
          progressLog.accept("reading the final rows");
          var finalState = new FinalStateRecorder(workload, history);
          finalState.recordLoggedPuts(inspector, config, clock);
          finalState.recordFinalRows(inspector, plan.codec());
          failures.addAll(new RowLoader(workload, config, inspector).verifyRowCount());
          barriers.openBarrier(Stage.REPLAYED);
          collectHistories(monitor);
        } catch (IOException | InvalidInputException e) {
          server.abortRun(String.valueOf(e.getMessage()));
          throw e;
        }
      }
    }
    writeHistoryIndex();
  }

  private void startServers(ClusterInspector inspector) throws IOException, InterruptedException {
    waitForAll(Stage.LISTENING, plan.listParticipants(), CoordinatorClient.START_TIMEOUT);
    barriers.openBarrier(Stage.LISTENING);
    progressLog.accept("testing the connectivity of " + plan.hosts().size() + " hosts");
    waitForAll(Stage.PROBED, plan.listParticipants(), CoordinatorClient.START_TIMEOUT);
    String failedProbes = ConnectivityProbe.describeFailures(barriers.listArrivals(Stage.PROBED));
    if (!failedProbes.isEmpty()) {
      throw new IOException(
          "connections between hosts failed, so no server was started; place the run without the first of:"
              + failedProbes);
    }
    barriers.openBarrier(Stage.PROBED);
    progressLog.accept("starting " + config.getProcesses().size() + " processes");
    List<String> missing =
        barriers.waitForArrivals(
            Stage.READY, plan.listParticipants(), CoordinatorClient.START_TIMEOUT);
    List<String> problems = listProblems(Stage.READY);
    if (!problems.isEmpty()) {
      throw new IOException(String.join("\n", problems));
    }
    checkNoneMissing(Stage.READY, missing);
    inspector.readRows(
        _ -> {
          throw new InvalidInputException(
              "a run starts from an empty store, but the cluster has rows; empty --data-dir on each store host");
        });
    long readyNs = System.nanoTime();
    new RowLoader(workload, config, inspector).loadRows(progressLog);
    inspector.waitForPreferredLeaders(readyNs, progressLog);
    roundTripMs = inspector.measureRoundTripMs();
  }

  private void followTraffic(RunClock clock, ProgressMonitor monitor) throws InterruptedException {
    barriers.openBarrier(Stage.READY);
    progressLog.accept("second 0 of the run is " + Instant.now().minusNanos(clock.getTimeNs()));
    int intervalS = CoordinatorMessages.PROGRESS_INTERVAL_S;
    for (int endS = intervalS; endS < workload.durationS(); endS += intervalS) {
      clock.sleepUntil(endS + PROGRESS_LAG_S);
      progressLog.accept(monitor.formatProgress(endS - intervalS, endS));
    }
    clock.sleepUntil(workload.durationS());
  }

  private void collectStatistics(ProgressMonitor monitor) throws IOException, InterruptedException {
    List<String> lost =
        barriers.waitForArrivals(Stage.TRAFFIC_ENDED, plan.listGenerators(), GENERATOR_TIMEOUT);
    for (String generator : plan.listGenerators()) {
      if (lost.contains(generator)) {
        failures.add(generator + " was lost, so the figures lack its requests");
      } else {
        requests.addSnapshot(
            readUpload(generator, FileKind.STATISTICS, LoadStatistics.Snapshot.class));
      }
    }
    writeReport(monitor);
    waitForHosts(Stage.TRAFFIC_ENDED);
    progressLog.accept(TextReport.formatReport(writeReport(monitor)));
    progressLog.accept("wrote these figures to " + directory.resolve(RunHistories.REPORT_FILE));
    checkNoneMissing(Stage.TRAFFIC_ENDED, lost);
    barriers.openBarrier(Stage.TRAFFIC_ENDED);
  }

  private void collectHistories(ProgressMonitor monitor) throws IOException, InterruptedException {
    waitForHosts(Stage.FINISHED);
    monitor.finishRecording(
        barriers.listArrivals(Stage.FINISHED).stream()
            .flatMap(arrival -> arrival.outOfMemoryIds().stream())
            .toList());
    failures.addAll(listProblems(Stage.REPLAYED));
    failures.addAll(listProblems(Stage.FINISHED));
    writeReport(monitor);
    progressLog.accept("the server hosts are no longer needed; collecting the histories");
    waitForAll(Stage.FINISHED, plan.listGenerators(), UPLOAD_TIMEOUT);
    // The last participant must receive its answer before the server closes.
    Thread.sleep(Duration.ofMillis(500));
  }

  private BenchReport writeReport(ProgressMonitor monitor) throws IOException {
    List<FaultOutcome> faults = mergeFaults();
    List<String> allFailures = new ArrayList<>(failures);
    allFailures.addAll(FaultOutcome.describeFailures(faults));
    BenchReport report =
        new RunRecord(
                workload,
                plan.mode(),
                plan.codec(),
                StoreKind.BUILTIN,
                plan.balancing(),
                config.getProcesses().size(),
                plan.serverCoreCount(),
                roundTripMs,
                plan.zoneRoundTrip(),
                workload.durationS(),
                new Measurements(requests, monitor.processes, config.zones()),
                faults,
                null,
                monitor.listHosts(workload.warmupS(), workload.durationS()),
                allFailures)
            .createReport(null);
    report.writeJson(directory.resolve(RunHistories.REPORT_FILE));
    return report;
  }

  private List<FaultOutcome> mergeFaults() {
    Map<Integer, FaultOutcome> outcomes = new TreeMap<>();
    for (Arrival arrival : barriers.listArrivals(Stage.TRAFFIC_ENDED)) {
      arrival
          .faults()
          .forEach((index, fault) -> outcomes.merge(index, fault, FaultOutcome::mergeWith));
    }
    return IntStream.range(0, workload.faults().size())
        .mapToObj(
            index ->
                outcomes.getOrDefault(
                    index,
                    FaultOutcome.ofSkipped(workload.faults().get(index), "no host reported it")))
        .toList();
  }

  private void writeHistoryIndex() throws IOException {
    List<RunHistories.History> histories = new ArrayList<>();
    for (String generator : plan.listGenerators()) {
      var exchanges =
          List.of(
              readUpload(generator, FileKind.CLOCK_EXCHANGES, SampledClockBounds.Exchange[].class));
      histories.add(new RunHistories.History(FileKind.HISTORY.getFileName(generator), exchanges));
    }
    histories.add(new RunHistories.History(HISTORY_FILE, List.of()));
    new RunHistories(
            plan.workloadText(), workload.scale(), config.lease().maxClockDrift(), histories)
        .writeIndex(directory);
  }

  private <T> T readUpload(String generator, FileKind kind, Class<T> type) {
    return JsonMapper.shared().readValue(directory.resolve(kind.getFileName(generator)), type);
  }

  private List<String> listProblems(Stage stage) {
    return barriers.listArrivals(stage).stream()
        .flatMap(
            arrival ->
                arrival.problems().stream()
                    .map(problem -> arrival.sender().name() + ": " + problem))
        .toList();
  }

  /** A lost host fails the run, but its histories can still be checked. */
  private void waitForHosts(Stage stage) throws InterruptedException {
    List<String> missing =
        barriers.waitForArrivals(
            stage,
            plan.hosts().stream().filter(host -> !lostHosts.contains(host)).toList(),
            HOST_TIMEOUT);
    lostHosts.addAll(missing);
    missing.forEach(host -> failures.add("host " + host + " did not report stage " + stage));
  }

  private void waitForAll(Stage stage, List<String> names, Duration timeout)
      throws IOException, InterruptedException {
    checkNoneMissing(stage, barriers.waitForArrivals(stage, names, timeout));
  }

  private static void checkNoneMissing(Stage stage, List<String> missing) throws IOException {
    if (!missing.isEmpty()) {
      throw new IOException("stage " + stage + " timed out for " + Barriers.formatNames(missing));
    }
  }
}
