package dev.pulsecache.bench.fault;

import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  private final FaultActions actions;
  private final RunClock clock;
  private final Consumer<String> progressLog;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<FaultOutcome>> outcomes = new ArrayList<>();
  private final CountDownLatch trafficEnd = new CountDownLatch(1);
  private final Set<String> reservedResources = new HashSet<>();

  public FaultInjector(
      Workload workload,
      LocalCluster cluster,
      ClusterInspector inspector,
      RunClock clock,
      Consumer<String> progressLog) {
    this.actions = new FaultActions(workload, cluster, inspector);
    this.clock = clock;
    this.progressLog = progressLog;
  }

  public void scheduleFaults(List<Fault> faults, boolean isRandom) {
    for (Fault fault : faults) {
      int faultId = outcomes.size();
      outcomes.add(executor.submit(() -> runFault(faultId, fault, isRandom)));
    }
  }

  /** Skips the faults that have not started, undoes the others, and returns all in time order. */
  public List<FaultOutcome> finishFaults() {
    trafficEnd.countDown();
    executor.close();
    return outcomes.stream()
        .map(Future::resultNow)
        .sorted(Comparator.comparingDouble(FaultOutcome::atS))
        .toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private FaultOutcome runFault(int faultId, Fault fault, boolean isRandom)
      throws InterruptedException {
    String action = fault.action().getName();
    if (!waitUntil(fault.atS())) {
      return new FaultOutcome(
          action, fault.atS(), false, List.of(), null, null, "the traffic ended first");
    }
    List<String> ids = List.of();
    Set<String> resources = Set.of();
    Double startS = null;
    boolean isInjected = false;
    try {
      List<ProcessConfig> targets = actions.resolveTarget(fault.target());
      if (isRandom) {
        resources = reserveResources(fault, targets);
        // A resize may have removed some during the wait.
        targets =
            targets.stream()
                .filter(actions.cluster().getConfig().getProcesses()::contains)
                .toList();
      }
      ids = targets.stream().map(ProcessConfig::id).toList();
      startS = clock.getTimeS();
      progressLog.accept(
          "fault: "
              + action
              + " of "
              + (fault.target() instanceof Fault.AllCaches
                  ? "all caches"
                  : String.join(", ", ids)));
      FaultActions.Undo undo = actions.applyFault(faultId, fault, targets);
      isInjected = true;
      if (!undo.equals(FaultActions.Undo.NOTHING)) {
        waitUntil(startS + fault.durationS().orElse(Integer.MAX_VALUE));
        undo.run();
      }
      return new FaultOutcome(action, fault.atS(), true, ids, startS, clock.getTimeS(), null);
    } catch (IOException | InvalidInputException e) {
      progressLog.accept(
          "fault: " + action + (isInjected ? " not undone: " : " not run: ") + e.getMessage());
      return new FaultOutcome(action, fault.atS(), isInjected, ids, startS, null, e.getMessage());
    } finally {
      releaseResources(resources);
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
