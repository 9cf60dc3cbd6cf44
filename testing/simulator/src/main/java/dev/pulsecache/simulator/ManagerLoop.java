package dev.pulsecache.simulator;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.manager.Diagnostics;
import dev.pulsecache.protocol.manager.GrantorLink;
import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.protocol.manager.TableInvariants;
import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.environment.SimulatedSocket;
import java.util.function.BiConsumer;

/**
 * The event loop of one manager. It calls the manager as late and in as small slices as the profile
 * says, and checks the memory budgets before each slice.
 */
final class ManagerLoop {
  private static final int MIN_TICKS_PER_LEASE = 25;

  final SimulatedProcess process;
  final Manager manager;
  final long initialDependencyBytes;

  private final Cluster cluster;
  private final MemoryLimits limits;
  private ManagerStats lastStats;
  private boolean isSliceScheduled;
  private boolean isStopped;
  private int remainingTransitionCount = -1;
  private boolean hasThrown;

  ManagerLoop(Cluster cluster, SimulatedProcess process, Manager manager, MemoryLimits limits) {
    this.cluster = cluster;
    this.process = process;
    this.manager = manager;
    this.limits = limits;
    this.lastStats = manager.getStats();
    this.initialDependencyBytes = lastStats.dependencyBytes();
    Diagnostics.setTransitionListener(manager, (_, _) -> throwIfDue());
  }

  /**
   * Makes the manager throw in the middle of a step, after {@code transitionCount} more state
   * changes.
   */
  void injectException(int transitionCount) {
    remainingTransitionCount = transitionCount;
  }

  /** Cancels an exception that has not been thrown. Returns whether one has. */
  boolean endExceptionFault() {
    remainingTransitionCount = -1;
    return hasThrown;
  }

  private void throwIfDue() {
    if (remainingTransitionCount >= 0 && remainingTransitionCount-- == 0) {
      hasThrown = true;
      cluster.coverage.increment(Path.MANAGER_EXCEPTION);
      throw new OutOfMemoryError("injected");
    }
  }

  /** Like a real event loop, it carries on after an exception and keeps calling the manager. */
  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (OutOfMemoryError | RuntimeException e) {
      if (!hasThrown) {
        throw e;
      }
    }
  }

  /** Calls {@link Manager#tick} and {@code onTick} at irregular intervals until {@link #stop}. */
  void startTicks(LeaseSettings settings, Runnable onTick) {
    long maxIntervalNs = settings.leaseDurationNs() / MIN_TICKS_PER_LEASE;
    schedule(
        cluster.random.nextLong(maxIntervalNs / 2, maxIntervalNs),
        () -> {
          runTask(manager::tick);
          runTask(onTick);
          if (!hasThrown) {
            TableInvariants.checkTables(manager);
          }
          startTicks(settings, onTick);
        });
  }

  void stop() {
    isStopped = true;
  }

  void schedule(long delayNs, Runnable action) {
    process.schedule(delayNs, () -> execute(action));
  }

  /** Runs {@code action}, from an event of this process, and then a slice. */
  void execute(Runnable action) {
    if (isStopped) {
      return;
    }
    runTask(action);
    if (!isSliceScheduled) {
      if (cluster.random.nextBoolean(0.8)) {
        runSlice();
      } else {
        scheduleSlice();
      }
    }
  }

  private void scheduleSlice() {
    isSliceScheduled = true;
    process.schedule(cluster.nextDelayNs(cluster.profile.maxSliceDelayNs()), this::runSlice);
  }

  private void runSlice() {
    isSliceScheduled = false;
    checkStats();
    runTask(
        () -> {
          if (manager.runPendingWork(cluster.profile.sliceStepLimit()) && !isStopped) {
            cluster.coverage.increment(Path.UNFINISHED_SLICE);
            scheduleSlice();
          }
        });
  }

  private void checkStats() {
    ManagerStats stats = manager.getStats();
    if (stats.resultBytes() > limits.resultBytes()
        || stats.dependencyBytes() > limits.dependencyBytes()) {
      throw new InvariantViolation(
          InvariantViolation.Kind.MEMORY, "%s exceeds %s: %s", process, limits, stats);
    }
    Coverage coverage = cluster.coverage;
    coverage.incrementIf(stats.evictionCount() > lastStats.evictionCount(), Path.EVICTION);
    coverage.incrementIf(stats.linkTimeoutCount() > lastStats.linkTimeoutCount(), Path.LATE_LINK);
    coverage.incrementIf(
        stats.timedOutGrantCount() > lastStats.timedOutGrantCount(), Path.TIMED_OUT_GRANT);
    coverage.incrementIf(
        stats.unchangedResultCount() > lastStats.unchangedResultCount(), Path.UNCHANGED_RERUN);
    boolean hasMigrated = stats.migratedEntryCount() > lastStats.migratedEntryCount();
    boolean hasResumed = stats.resumedResultCount() > lastStats.resumedResultCount();
    int suspendedDelta = stats.suspendedResultCount() - lastStats.suspendedResultCount();
    coverage.incrementIf(hasMigrated, Path.MIGRATED_ENTRY);
    coverage.incrementIf(suspendedDelta > 0, Path.SUSPENDED_RESULT);
    coverage.incrementIf(hasResumed && !hasMigrated, Path.RESUMED_BY_LEASE);
    coverage.incrementIf(hasResumed && hasMigrated, Path.RESUMED_BY_MIGRATION);
    coverage.incrementIf(suspendedDelta < 0 && !hasResumed, Path.REVOKED_WHILE_SUSPENDED);
    lastStats = stats;
  }

  /**
   * Opens the grantor's end of a link on {@code socket}. {@code onRequest} gets its requests and
   * reclaims.
   */
  void acceptLink(SimulatedSocket socket, BiConsumer<GrantorLink, Frame> onRequest) {
    if (cluster.random.nextBoolean(cluster.profile.version1Share())) {
      boolean isVersion1 = cluster.random.nextBoolean();
      cluster.coverage.increment(isVersion1 ? Path.VERSION_1_LINK : Path.VERSION_2_LINK);
      socket.setWireVersion((isVersion1 ? ClusterVersion.V1 : ClusterVersion.V2).getWireVersion());
    }
    GrantorLink link = manager.openGrantorLink(socket, socket.getPeerName());
    socket.setListeners(
        frame ->
            execute(
                frame instanceof Frame.Request || frame instanceof Frame.Reclaim
                    ? () -> {
                      if (frame instanceof Frame.Request request) {
                        link.receiveClockSample(request);
                      }
                      onRequest.accept(link, frame);
                    }
                    : () -> {
                      cluster.coverage.incrementIf(
                          frame instanceof Frame.EndLease, Path.ENDED_LEASE);
                      cluster.coverage.incrementIf(
                          frame instanceof Frame.FenceAck, Path.CONFIRMED_FENCE);
                      cluster.coverage.incrementIf(
                          frame instanceof Frame.SuspensionDone, Path.CONFIRMED_SUSPENSION);
                      link.receive(frame);
                    }),
        () -> execute(link::onClosed));
  }
}
