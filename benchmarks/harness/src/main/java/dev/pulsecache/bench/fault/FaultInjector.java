package dev.pulsecache.bench.fault;

import dev.pulsecache.bench.cluster.BenchCluster;
import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs each fault on its own thread at its time. A workload's faults may overlap in any way. A
 * random fault waits until no other random fault affects its processes, and a random disk loss
 * until its shard has recovered from the previous one, because no design survives more.
 */
public final class FaultInjector implements AutoCloseable {
  /** A host that joins a run again skips the faults that are older than this. */
  private static final double MAX_START_DELAY_S = 2;

  private final BenchCluster servers;
  private final FaultTargets faultTargets;
  private final FaultActions actions;
  private final RunClock clock;
  private final Consumer<String> progressLog;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<Optional<FaultOutcome>>> outcomes = new ArrayList<>();
  private final CountDownLatch trafficEnd = new CountDownLatch(1);
  private final Set<String> reservedResources = new HashSet<>();

  public FaultInjector(
      Workload workload,
      BenchCluster servers,
      ClusterInspector inspector,
      RunClock clock,
      Consumer<String> progressLog) {
    this.actions = new FaultActions(workload, servers, inspector);
    this.servers = servers;
    this.faultTargets = new FaultTargets(workload, servers, inspector);
    this.clock = clock;
    this.progressLog = progressLog;
  }

  public void scheduleFaults(List<Fault> faults, boolean isRandom) {
    for (Fault fault : faults) {
      int faultId = outcomes.size();
      outcomes.add(executor.submit(() -> runFault(faultId, fault, isRandom)));
    }
  }

  /**
   * Skips the faults that have not started, and undoes the others. Returns the outcomes by the
   * order of scheduling, without those of faults that affected only other hosts.
   */
  public Map<Integer, FaultOutcome> finishFaults() {
    trafficEnd.countDown();
    executor.close();
    Map<Integer, FaultOutcome> results = new TreeMap<>();
    for (int faultId = 0; faultId < outcomes.size(); faultId++) {
      Optional<FaultOutcome> outcome = outcomes.get(faultId).resultNow();
      if (outcome.isPresent()) {
        results.put(faultId, outcome.get());
      }
    }
    return results;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private Optional<FaultOutcome> runFault(int faultId, Fault fault, boolean isRandom)
      throws InterruptedException {
    if (servers.isDistributed() && clock.getTimeS() > fault.atS() + MAX_START_DELAY_S) {
      return Optional.empty();
    }
    if (!waitUntil(fault.atS() - faultTargets.getLeadTimeS())) {
      return Optional.of(FaultOutcome.ofSkipped(fault, "the traffic ended first"));
    }
    Set<String> resources = Set.of();
    try {
      List<ProcessConfig> targets = faultTargets.resolveTargets(fault);
      if (!(fault.target() instanceof Fault.Database)
          && targets.stream().noneMatch(servers::isLocal)) {
        return Optional.empty();
      }
      clock.sleepUntil(fault.atS());
      if (isRandom) {
        resources = reserveResources(fault, targets);
        // A resize may have removed some during the wait.
        targets = targets.stream().filter(servers.getConfig().getProcesses()::contains).toList();
      }
      return Optional.of(applyAndUndo(faultId, fault, targets));
    } catch (IOException | InvalidInputException e) {
      progressLog.accept("fault: " + fault.action().getName() + " not run: " + e.getMessage());
      return Optional.of(FaultOutcome.ofSkipped(fault, String.valueOf(e.getMessage())));
    } finally {
      releaseResources(resources);
    }
  }

  private FaultOutcome applyAndUndo(int faultId, Fault fault, List<ProcessConfig> targets)
      throws IOException, InterruptedException {
    List<String> ids =
        switch (fault.target()) {
          case Fault.AllCaches _ -> FaultOutcome.ALL_CACHES;
          case Fault.Zone(int index) -> List.of(servers.getConfig().zones().names().get(index));
          case Fault.Database _ -> List.of(servers.findDatabase().orElseThrow().getPrimaryId());
          default -> targets.stream().filter(servers::isLocal).map(ProcessConfig::id).toList();
        };
    double startS = clock.getTimeS();
    String description = FaultOutcome.of(fault, true, ids, startS, null, null).describeFault();
    progressLog.accept("fault: " + description);
    FaultActions.Undo undo = actions.applyFault(faultId, fault, targets);
    try {
      if (!undo.equals(FaultActions.Undo.NOTHING)) {
        waitUntil(startS + fault.durationS().orElse(Integer.MAX_VALUE));
        undo.run();
      }
      return FaultOutcome.of(fault, true, ids, startS, clock.getTimeS(), null);
    } catch (IOException | InvalidInputException e) {
      progressLog.accept("fault: " + description + " not undone: " + e.getMessage());
      return FaultOutcome.of(fault, true, ids, startS, null, String.valueOf(e.getMessage()));
    }
  }

  /** Returns false as soon as the traffic has ended. */
  private boolean waitUntil(double timeS) throws InterruptedException {
    return !trafficEnd.await(
        RunClock.toNanoseconds(timeS) - clock.getTimeNs(), TimeUnit.NANOSECONDS);
  }

  private synchronized Set<String> reserveResources(Fault fault, List<ProcessConfig> targets)
      throws InterruptedException {
    Set<String> resources = new HashSet<>();
    for (ProcessConfig process : targets) {
      resources.add(process.id());
      if (fault.action() instanceof Fault.DiskLoss && process instanceof ReplicaConfig replica) {
        resources.add("disks of shard " + replica.shardIndex());
      }
    }
    while (!Collections.disjoint(reservedResources, resources)) {
      wait();
    }
    reservedResources.addAll(resources);
    return resources;
  }

  private synchronized void releaseResources(Set<String> resources) {
    reservedResources.removeAll(resources);
    notifyAll();
  }
}
