package dev.pulsecache.launcher.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.DrainRoutes;
import dev.pulsecache.launcher.LauncherAttachment;
import dev.pulsecache.launcher.ProcessReport;
import dev.pulsecache.runtime.Cordon;
import dev.pulsecache.sidecar.Sidecar;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Starts, probes and stops the processes of one state directory. Thread-safe. */
final class ProcessController {
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CACHE_STATE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_LOG_LINE_COUNT = 15;

  /** Exceeds the time for which replicas that start together wait for all of their peers. */
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(20);

  /** A running process, and the offset in its log file at which its output begins. */
  private record Startup(ProcessConfig process, long logOffset) {}

  private final StateDirectory state;
  private final LaunchOptions options;
  private final Supplier<AdminClient> adminClient;
  private final boolean owned;

  /** Bounds the JVMs that are loading classes, so that they do not starve the running ones. */
  private final Semaphore startPermits =
      new Semaphore(Runtime.getRuntime().availableProcessors() + 2, true);

  ProcessController(
      StateDirectory state,
      LaunchOptions options,
      Supplier<AdminClient> adminClient,
      boolean owned) {
    this.state = state;
    this.options = options;
    this.adminClient = adminClient;
    this.owned = owned;
  }

  /**
   * Starts those of {@code processes} that are not running and waits until all are ready that can
   * be. On failure, kills the ones that it started, except those that serve a running cluster.
   */
  void startAll(ClusterConfig config, List<? extends ProcessConfig> processes)
      throws IOException, InterruptedException {
    startAll(config, processes, /* waitsForPeers= */ true, startPermits);
  }

  /** Like {@link #startAll}, without its limit on the JVMs that are loading classes. */
  void startAtOnce(ClusterConfig config, List<ProcessConfig> processes)
      throws IOException, InterruptedException {
    startAll(config, processes, /* waitsForPeers= */ true, new Semaphore(processes.size()));
  }

  /**
   * Starts one process and waits until it is ready, unless it needs its stopped peers for that.
   *
   * @return the ids of those peers, on any host
   */
  List<String> startOne(ClusterConfig config, ProcessConfig process)
      throws IOException, InterruptedException {

    List<String> stoppedIds = new ArrayList<>();
    for (ReplicaConfig peer : listPeers(config, process)) {
      if (!options.isLocal(peer) && isSilent(peer)) {
        stoppedIds.add(peer.id());
      }
    }
    startAll(config, List.of(process), stoppedIds.isEmpty(), startPermits);
    stoppedIds.addAll(listStoppedPeerIds(config, process));
    boolean hasMajority = 2 * stoppedIds.size() <= listPeers(config, process).size();
    return stoppedIds.isEmpty() || (hasMajority && waitForRejoin(process)) ? List.of() : stoppedIds;
  }

  /** Only the replica knows whether its disk lets it rejoin with a bare majority. */
  private boolean waitForRejoin(ProcessConfig replica) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    return waitForReport(
            new Startup(replica, /* logOffset= */ 0),
            report -> report.ready() || System.nanoTime() - startNs > REJOIN_TIMEOUT.toNanos())
        .ready();
  }

  private void startAll(
      ClusterConfig config,
      List<? extends ProcessConfig> processes,
      boolean waitsForPeers,
      Semaphore permits)
      throws IOException, InterruptedException {
    Queue<String> startedIds = new ConcurrentLinkedQueue<>();
    boolean wasRunning = !state.listRunningIds().isEmpty();
    try {
      List<Startup> startups =
          ConcurrentTasks.runAll(
              processes,
              (ProcessConfig process) -> startProcess(config, process, startedIds, permits));
      // A sidecar is not ready until its application runs, which the user may start later.
      ConcurrentTasks.runAll(
          startups,
          startup ->
              waitForReport(
                  startup,
                  report ->
                      report.ready()
                          || !waitsForPeers
                          || Sidecar.isSidecar(config, startup.process)
                          || !listStoppedPeerIds(config, startup.process).isEmpty()
                          || isDrained(startup.process)));
      if (isStoreRunning(config)) {
        waitForCacheState(startups);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      for (ProcessConfig process : processes) {
        if (wasRunning && fetchReport(process).filter(ProcessReport::ready).isPresent()) {
          startedIds.remove(process.id());
        }
      }
      killAll(startedIds);
      throw e;
    }
  }

  /** Only {@code pulse zone undrain} makes such a process ready. */
  private boolean isDrained(ProcessConfig process) {
    return DrainRoutes.fetchReport(adminClient.get(), process.adminAddress())
        .handle((report, _) -> report != null && report.stage() != Cordon.Stage.SERVING)
        .join();
  }

  private boolean isStoreRunning(ClusterConfig config) {
    return config.store().shards().stream()
        .flatMap(shard -> shard.replicas().stream())
        .allMatch(
            replica -> options.isLocal(replica) && state.findProcess(replica.id()).isPresent());
  }

  /** An instance that became ready before the store caches only after its next read of it. */
  private void waitForCacheState(List<Startup> startups) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    ConcurrentTasks.runAll(
        startups,
        startup ->
            waitForReport(
                startup,
                report ->
                    !Boolean.TRUE.equals(report.waitingForCacheState())
                        || System.nanoTime() - startNs > CACHE_STATE_TIMEOUT.toNanos()));
  }

  /** Returns the replicas of this machine that must start before {@code process} can be ready. */
  private List<String> listStoppedPeerIds(ClusterConfig config, ProcessConfig process) {
    return listPeers(config, process).stream()
        .filter(peer -> options.isLocal(peer) && state.findProcess(peer.id()).isEmpty())
        .map(ReplicaConfig::id)
        .toList();
  }

  private static List<ReplicaConfig> listPeers(ClusterConfig config, ProcessConfig process) {
    return process instanceof ReplicaConfig replica
        ? config.store().shards().get(replica.shardIndex()).replicas().stream()
            .filter(peer -> !peer.equals(replica))
            .toList()
        : List.of();
  }

  /** Drains the processes together, and kills any that outlasts {@link #EXIT_TIMEOUT}. */
  void drainAll(Collection<String> ids) throws IOException, InterruptedException {
    ConcurrentTasks.runAll(
        findProcesses(ids),
        process -> {
          process.terminate();
          process.sendSignal("CONT");
          return process.waitForExit(EXIT_TIMEOUT);
        });
    killAll(ids);
  }

  void killAll(Collection<String> ids) throws IOException, InterruptedException {
    List<OsProcess> processes = findProcesses(ids);
    processes.forEach(OsProcess::kill);
    for (OsProcess process : processes) {
      if (!process.waitForExit(EXIT_TIMEOUT)) {
        throw new LaunchException("pid " + process.pid() + " is still running after SIGKILL");
      }
    }
  }

  /** Returns empty unless this very process answers within {@link #PROBE_TIMEOUT}. */
  Optional<ProcessReport> fetchReport(ProcessConfig process) throws InterruptedException {
    try {
      var response =
          adminClient
              .get()
              .getJson(process.adminAddress(), ProcessReport.PATH, ProcessReport.class);
      return Optional.of(response.get()).filter(report -> report.id().equals(process.id()));
    } catch (ExecutionException e) {
      return Optional.empty();
    }
  }

  /** Asks several times, because the first request of a JVM can exceed {@link #PROBE_TIMEOUT}. */
  private boolean isSilent(ProcessConfig process) throws InterruptedException {
    for (int attempt = 0; attempt < 3; attempt++) {
      if (fetchReport(process).isPresent()) {
        return false;
      }
    }
    return true;
  }

  private List<OsProcess> findProcesses(Collection<String> ids) {
    return ids.stream().map(state::findProcess).flatMap(Optional::stream).toList();
  }

  private Startup startProcess(
      ClusterConfig config, ProcessConfig process, Queue<String> startedIds, Semaphore permits)
      throws IOException, InterruptedException {
    permits.acquire();
    try {
      var startup = new Startup(process, state.getLogFile(process.id()).toFile().length());
      state.runLocked(
          _ -> {
            if (state.findProcess(process.id()).isEmpty()) {
              startedIds.add(process.id());
              spawnProcess(config, process);
            }
            return startup;
          });
      waitForReport(startup, _ -> true);
      return startup;
    } finally {
      permits.release();
    }
  }

  private void spawnProcess(ClusterConfig config, ProcessConfig process) throws IOException {
    List<String> command = JvmCommand.build(state.getClusterFile(), config, process, options);
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(state.getLogFile(process.id()).toFile()));
    LauncherAttachment.configureChild(builder, owned);
    String snapshotName = state.createSnapshot();
    Process child = builder.start();
    try {
      Optional<OsProcess> started = OsProcess.find(child.pid());
      if (started.isPresent()) {
        state.recordProcess(process.id(), started.get(), snapshotName);
      }
    } catch (IOException e) {
      child.destroyForcibly();
      throw e;
    }
  }

  private ProcessReport waitForReport(Startup startup, Predicate<ProcessReport> condition)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < READY_TIMEOUT.toNanos()) {
      Optional<OsProcess> running = state.findProcess(startup.process().id());
      if (running.isEmpty()) {
        throw createStartupError(startup, "exited before it was ready");
      }
      Optional<ProcessReport> report = fetchReport(startup.process()).filter(condition);
      if (report.isPresent() && report.get().pid() == running.get().pid()) {
        return report.get();
      }
      Thread.sleep(PROBE_INTERVAL);
    }
    throw createStartupError(startup, "was not ready after " + READY_TIMEOUT.toSeconds() + " s");
  }

  private LaunchException createStartupError(Startup startup, String problem) throws IOException {
    String id = startup.process().id();
    try (InputStream log = Files.newInputStream(state.getLogFile(id))) {
      log.skipNBytes(startup.logOffset());
      List<String> lines =
          new String(log.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t")) // Stack frames would displace the cause.
              .toList();
      List<String> tail =
          lines.subList(Math.max(0, lines.size() - MAX_LOG_LINE_COUNT), lines.size());
      return new LaunchException(
          "%s %s. The end of %s:\n  %s"
              .formatted(id, problem, state.getLogFile(id), String.join("\n  ", tail)));
    }
  }
}
