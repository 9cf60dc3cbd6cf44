package dev.pulsecache.bench.fault;

import dev.pulsecache.bench.cluster.BenchCluster;
import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.database.WorkloadDatabase;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.process.BenchRoutes;
import dev.pulsecache.bench.process.FaultEffect;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.launcher.local.Directories;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** Applies each kind of fault to those of its targets that run on this machine. Thread-safe. */
record FaultActions(Workload workload, BenchCluster servers, ClusterInspector inspector) {
  private static final double EXIT_TIMEOUT_S = 30;

  /** Reverts a fault. */
  interface Undo {
    Undo NOTHING = () -> {};

    void run() throws IOException, InterruptedException;
  }

  private interface Operation<T> {
    void run(T target) throws IOException, InterruptedException;
  }

  /** Throws {@link InvalidInputException} if the action does not apply to the target. */
  Undo applyFault(int faultId, Fault fault, List<ProcessConfig> allTargets)
      throws IOException, InterruptedException {
    List<ProcessConfig> targets = allTargets.stream().filter(servers::isLocal).toList();
    if (fault.target() instanceof Fault.AllCaches) {
      if (!(fault.action() instanceof Fault.Crash)) {
        throw new InvalidInputException("only crash applies to all_caches");
      }
      runOnAll(
          targets,
          process ->
              inspector.postAction(process, BenchRoutes.CLEAR_CACHE, Map.of(), Object.class));
      return Undo.NOTHING;
    }
    return switch (fault.action()) {
      case Fault.Crash _ when fault.target() instanceof Fault.Database -> {
        WorkloadDatabase database = servers.findDatabase().orElseThrow();
        database.crashPrimary();
        yield database::restartPrimary;
      }
      case Fault.Failover _ -> {
        WorkloadDatabase database = servers.findDatabase().orElseThrow();
        database.crashPrimary();
        database.promoteStandby();
        yield database::rebuildStandby;
      }
      case Fault.Crash _ when fault.target() instanceof Fault.Zone -> crashAtOnce(targets);
      case Fault.Partition _ when fault.target() instanceof Fault.Zone(int index) ->
          applyEffect(
              faultId,
              targets.stream().filter(servers.findPids()::containsKey).toList(),
              FaultEffect.ofZonePartition(servers.getConfig().zones().names().get(index)));
      case Fault.Crash _ ->
          applyToAll(
              targets,
              process -> servers.getLauncher().killProcess(process.id()),
              this::startProcess);
      case Fault.DiskLoss _ ->
          applyToAll(
              castTargets(targets, ReplicaConfig.class), this::destroyDisk, this::startProcess);
      case Fault.Pause _ ->
          applyToAll(
              targets,
              process -> servers.getLauncher().pauseProcess(process.id()),
              this::resumeProcess);
      case Fault.Partition partition ->
          applyEffect(faultId, targets, FaultEffect.ofPartition(partition.isBidirectional()));
      case Fault.Delay(Duration delay, Duration jitter) ->
          applyEffect(faultId, targets, FaultEffect.ofDelay(delay, jitter));
      case Fault.ClockStep(long offsetMs) ->
          applyEffect(faultId, targets, FaultEffect.ofClockStep(offsetMs));
      case Fault.Resize(double factor) ->
          applyToAll(
              groupByService(targets).keySet(),
              service -> resizeService(service, factor),
              service -> resizeService(service, 1));
      case Fault.RollingRestart _ -> {
        runOnAll(
            groupByService(allTargets).values(),
            instances -> restartSequentially(instances, fault.durationS().orElseThrow()));
        yield Undo.NOTHING;
      }
    };
  }

  private Undo crashAtOnce(List<ProcessConfig> targets) throws IOException, InterruptedException {
    servers.getLauncher().killProcesses(targets.stream().map(ProcessConfig::id).toList());
    return () ->
        servers
            .getLauncher()
            .startProcessesAtOnce(
                targets.stream()
                    .filter(servers.getConfig().getProcesses()::contains)
                    .map(ProcessConfig::id)
                    .toList());
  }

  private Undo applyEffect(int faultId, List<ProcessConfig> targets, FaultEffect effect)
      throws IOException, InterruptedException {
    String route = BenchRoutes.FAULT + "?id=" + faultId;
    Map<ProcessConfig, OptionalLong> pids =
        targets.stream()
            .collect(
                Collectors.toMap(
                    process -> process, process -> servers.getLauncher().getPid(process.id())));
    return applyToAll(
        targets,
        process -> inspector.postAction(process, route, effect, Object.class),
        process -> {
          try {
            inspector.postAction(process, route, FaultEffect.NONE, Object.class);
          } catch (IOException e) {
            // Otherwise the effect has ended with its process.
            if (!waitUntilExited(process, Objects.requireNonNull(pids.get(process)))) {
              throw e;
            }
          }
        });
  }

  /** A process that another fault is stopping closes its admin server before it exits. */
  private boolean waitUntilExited(ProcessConfig process, OptionalLong pid)
      throws InterruptedException {
    var clock = RunClock.startAfter(Duration.ZERO);
    while (servers.getLauncher().getPid(process.id()).equals(pid)) {
      if (clock.getTimeS() > EXIT_TIMEOUT_S) {
        return false;
      }
      Thread.sleep(100);
    }
    return true;
  }

  private void startProcess(ProcessConfig process) throws IOException, InterruptedException {
    if (servers.getConfig().getProcesses().contains(process)) {
      servers.getLauncher().startProcess(process.id());
    }
  }

  private void resumeProcess(ProcessConfig process) throws IOException, InterruptedException {
    if (servers.getLauncher().getPid(process.id()).isPresent()) {
      servers.getLauncher().resumeProcess(process.id());
    }
  }

  private void destroyDisk(ReplicaConfig replica) throws IOException, InterruptedException {
    servers.getLauncher().killProcess(replica.id());
    Directories.deleteRecursively(replica.dataDirectory());
  }

  private void restartSequentially(List<InstanceConfig> instances, double durationS)
      throws IOException, InterruptedException {
    var clock = RunClock.startAfter(Duration.ZERO);
    for (int index = 0; index < instances.size(); index++) {
      if (!servers.isLocal(instances.get(index))) {
        continue;
      }
      clock.sleepUntil(durationS * index / instances.size());
      servers.getLauncher().stopProcess(instances.get(index).id());
      startProcess(instances.get(index));
    }
  }

  private void resizeService(String name, double factor) throws IOException, InterruptedException {
    for (Workload.Service service : workload.services()) {
      if (service.name().equals(name)) {
        BigDecimal count =
            BigDecimal.valueOf(factor).multiply(BigDecimal.valueOf(service.instanceCount()));
        servers
            .getLauncher()
            .resizeService(name, count.setScale(0, RoundingMode.CEILING).intValue());
      }
    }
  }

  /** If {@code operation} fails for one target, reverts it for all. */
  private static <T> Undo applyToAll(
      Collection<T> targets, Operation<T> operation, Operation<T> inverse)
      throws IOException, InterruptedException {
    Undo undo = () -> runOnAll(targets, inverse);
    try {
      runOnAll(targets, operation);
    } catch (IOException e) {
      try {
        undo.run();
      } catch (IOException undoFailure) {
        e.addSuppressed(undoFailure);
      }
      throw e;
    }
    return undo;
  }

  /** Runs concurrently and to completion for every target, then throws the first failure. */
  private static <T> void runOnAll(Collection<T> targets, Operation<T> operation)
      throws IOException, InterruptedException {
    Queue<IOException> failures = new ConcurrentLinkedQueue<>();
    ConcurrentTasks.<T, T>runAll(
        targets,
        target -> {
          try {
            operation.run(target);
          } catch (IOException e) {
            failures.add(e);
          }
          return target;
        });
    if (!failures.isEmpty()) {
      throw failures.element();
    }
  }

  private static Map<String, List<InstanceConfig>> groupByService(List<ProcessConfig> targets) {
    return castTargets(targets, InstanceConfig.class).stream()
        .collect(Collectors.groupingBy(InstanceConfig::service));
  }

  private static <T> List<T> castTargets(List<ProcessConfig> targets, Class<T> type) {
    if (!targets.stream().allMatch(type::isInstance)) {
      throw new InvalidInputException("the action does not apply to " + targets.getFirst().id());
    }
    return targets.stream().map(type::cast).toList();
  }
}
