package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.work.WorkQueue;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What cache managers and origin managers share: results, grants, upstream links and budgets.
 *
 * <p>A manager and its links are confined to one thread, unless a method says otherwise. That
 * thread calls {@link #tick} every {@link #TICK_INTERVAL_NS}, and {@link #runPendingWork} after
 * each batch of other calls, before it flushes its sockets. Late calls cost time but never
 * correctness.
 *
 * <p>A manager is fail-stop. An exception can leave a revocation half done, so after one the
 * manager serves and sends nothing. To its peers it is a paused process, whose leases expire.
 */
public abstract sealed class Manager permits CacheManager, OriginManager {
  public static final long TICK_INTERVAL_NS = 20_000_000;

  private static final int DEFAULT_SLICE_STEPS = 4096;

  /** About the duration of a step that misses the processor's cache. */
  private static final int STEP_NS = 100;

  private static final int MAX_EXTRA_SLICE_STEPS = 200_000;

  /** Reclamation and eviction touch objects, so their steps cost more than revocation steps. */
  private static final int CLEANUP_STEP_COST = 16;

  private static final int ALLOCATED_BYTES_PER_CLEANUP_STEP = 16;
  private static final int MAX_CLEANUP_STEPS = 1 << 15;

  final Clock clock;
  final LeaseSettings settings;
  final MemoryBudget budget;
  final Evictor evictor;
  final Grantor grantor;
  final Deadlines leaseLimits = new Deadlines();
  final WorkQueue work = new WorkQueue();
  final ExitTracker exitTracker = new ExitTracker(this);

  @Nullable BiConsumer<Enum<?>, Enum<?>> transitionListener;

  Supplier<@Nullable String> zoneSource = () -> null;
  long idleTimeoutNs;
  long retentionNs;
  long unchangedResultCount;
  long linkTimeoutCount;
  long leaseFrameCount;
  long clockFrameCount;

  private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
  private volatile boolean hasFailed;
  private Consumer<Throwable> failureListener = _ -> {};
  private boolean isRenewalRequested;
  private boolean isScanRequested;
  private long nextScanNs = Long.MIN_VALUE;
  private long lastRound;
  private int nextLinkId;

  /** When the last slice ended, if it left tasks for which leases or reads may wait. */
  private long backlogStartNs = Long.MAX_VALUE;

  /** Bookkeeping requested since the last slice. */
  private long allocatedBytes;

  Manager(Clock clock, LeaseSettings settings, MemoryLimits limits) {
    this.clock = clock;
    this.settings = settings;
    this.idleTimeoutNs = settings.getIdleTimeoutNs();
    this.retentionNs = settings.getRetentionNs();
    this.budget = new MemoryBudget(limits);
    this.evictor = new Evictor(budget);
    this.grantor = new Grantor(this);
  }

  /** Sets what learns, once and on the manager's thread, that the manager has failed. */
  public final void setFailureListener(Consumer<Throwable> listener) {
    failureListener = listener;
  }

  public final ExitTracker getExitTracker() {
    return exitTracker;
  }

  /** Sets what returns this process's availability zone, or null while it is unknown (R21). */
  public final void setZoneSource(Supplier<@Nullable String> source) {
    zoneSource = source;
  }

  /** Returns whether this process is known to be in the zone {@code zoneName}. */
  public final boolean isOwnZone(String zoneName) {
    return zoneName.equals(zoneSource.get());
  }

  /** Returns false at an origin, which has no zone and serves all zones alike. */
  final boolean isOtherZone(String zoneName) {
    String ownZoneName = zoneSource.get();
    return ownZoneName != null && !ownZoneName.equals(zoneName);
  }

  /** Replaces {@link LeaseSettings#getRetentionNs}. Simulations lower it. */
  public final void setRetention(long durationNs) {
    retentionNs = durationNs;
  }

  /** Returns whether a step has thrown. Thread-safe. */
  public final boolean hasFailed() {
    return hasFailed;
  }

  /** Runs {@code step}, which may change the tables, unless the manager has failed. */
  final void runStep(Runnable step) {
    if (!hasFailed) {
      try {
        step.run();
      } catch (RuntimeException | Error e) {
        fail(e);
        throw e;
      }
    }
  }

  /** Like {@link #runStep}, but returns the step's value, or throws if the manager has failed. */
  final <T> T callStep(Supplier<T> step) {
    if (hasFailed) {
      throw new IllegalStateException("the cache manager has failed");
    }
    try {
      return step.get();
    } catch (RuntimeException | Error e) {
      fail(e);
      throw e;
    }
  }

  private void fail(Throwable cause) {
    if (!hasFailed) {
      hasFailed = true;
      failureListener.accept(cause);
    }
  }

  /** Registers a connection from the caller {@code peerName}. */
  public final GrantorLink openGrantorLink(FrameSink sink, String peerName) {
    var link = new GrantorLink(this, sink, peerName);
    runStep(() -> grantor.links.put(link.id, link));
    return link;
  }

  /** Handles timeouts and renewals. */
  public final void tick() {
    runStep(() -> handleTick(clock.getMonotonicNs()));
  }

  void handleTick(long nowNs) {
    boolean isScanDue = isScanRequested || nowNs >= nextScanNs;
    isScanRequested = false;
    exitTracker.tick(nowNs);
    grantor.tick(nowNs, isScanDue);
    if (isScanDue) {
      nextScanNs = nowNs + settings.getScanIntervalNs();
      scanHolderLinks(nowNs);
    }
    long round = getLocalRound();
    if (isScanDue || round != lastRound) {
      lastRound = round;
      requestLeaseRenewal();
    }
  }

  void scanHolderLinks(long nowNs) {}

  /** Makes the next tick examine every link, because one is not healthy. */
  final void requestLinkScan() {
    isScanRequested = true;
  }

  /** Called when a holder asks for a lease on a link that had none. */
  void onLeaseRequested() {}

  /**
   * Calls {@link #runPendingWork(int)} with a slice of a few hundred microseconds. Tasks that hold
   * back a lease get about as much time as the caller has spent since the last slice. A lapse makes
   * every read miss, which lengthens the caller's iterations, so a fixed slice would prolong it.
   */
  public final boolean runPendingWork() {
    long extraStepCount =
        backlogStartNs == Long.MAX_VALUE ? 0 : (clock.getMonotonicNs() - backlogStartNs) / STEP_NS;
    boolean hasMoreWork =
        !hasFailed
            && callStep(
                () ->
                    runSlice(
                        DEFAULT_SLICE_STEPS, Math.clamp(extraStepCount, 0, MAX_EXTRA_SLICE_STEPS)));
    backlogStartNs = work.hasForegroundTasks() ? clock.getMonotonicNs() : Long.MAX_VALUE;
    return hasMoreWork;
  }

  /**
   * Processes one slice of invalidations, sends batched frames and runs callbacks. It is cheap when
   * there is nothing to do.
   *
   * @return whether work remains, in which case the caller polls its sockets and calls again
   */
  public final boolean runPendingWork(int stepLimit) {
    return !hasFailed && callStep(() -> runSlice(stepLimit, 0));
  }

  private boolean runSlice(int stepLimit, int extraStepCount) {
    work.runSlice(stepLimit, extraStepCount);
    // Cleanup must outpace allocation, however many responses one batch of calls saves.
    int cleanupSteps =
        Math.ceilDiv(stepLimit, CLEANUP_STEP_COST)
            + Math.clamp(allocatedBytes / ALLOCATED_BYTES_PER_CLEANUP_STEP, 0, MAX_CLEANUP_STEPS);
    allocatedBytes = 0;
    boolean hasMoreWork = evictor.evictRecords(cleanupSteps);
    // Acknowledgements come first, unless memory is short.
    boolean isFanningOut = !work.isEmpty() || grantor.revokingResultCount > DEFAULT_SLICE_STEPS / 4;
    if (!isFanningOut || !budget.hasDependencyCapacity(budget.limits.dependencyBytes() / 16)) {
      hasMoreWork |= reclaim(cleanupSteps);
    }
    if (isRenewalRequested) {
      isRenewalRequested = false;
      long nowNs = clock.getMonotonicNs();
      updateLeaseLimits(nowNs);
      for (GrantorLink link : grantor.links.values()) {
        link.renewLeaseIfDue(nowNs);
      }
    }
    hasMoreWork |= continueWork();
    while (!deferredActions.isEmpty() && !hasFailed) {
      deferredActions.remove().run();
    }
    return hasMoreWork || !work.isEmpty();
  }

  public abstract ManagerStats getStats();

  final ManagerStats createStats(@Nullable Holder holder) {
    return new ManagerStats(
        budget.resultBytes,
        budget.dependencyBytes,
        holder == null ? 0 : holder.entries.getRecordCount(),
        grantor.results.getRecordCount(),
        holder == null ? 0 : holder.edges.getRecordCount(),
        grantor.grants.getRecordCount(),
        grantor.revokingResultCount,
        grantor.links.size(),
        holder == null ? 0 : holder.links.size(),
        holder == null
            ? 0
            : (int)
                holder.links.values().stream()
                    .filter(link -> !link.isClosed && link.lease.isOverdue())
                    .count(),
        grantor.results.suspendedCount,
        grantor.revokedResultCount,
        unchangedResultCount,
        grantor.invalidatedGrantCount,
        grantor.timedOutGrantCount,
        evictor.getEvictionCount(),
        linkTimeoutCount,
        holder == null ? 0 : holder.migratedEntryCount,
        grantor.results.resumedCount.get(),
        leaseFrameCount,
        clockFrameCount,
        Map.copyOf(grantor.awaitedGrantCountsByHolder));
  }

  /** Called when the last grant of a revoked result is gone. */
  void onResultFreed(int result) {}

  /** Called near the end of every slice. Returns whether work remains. */
  boolean continueWork() {
    return false;
  }

  /** Returns the position that leases carry, or null unless this is an origin (R17). */
  @Nullable StorePosition getPosition() {
    return null;
  }

  /** Returns the {@link Frame.ShardOutage#distance} of this manager (R23). */
  int getShardOutageDistance() {
    return Frame.ShardOutage.NONE;
  }

  /** Called when a holder retires a link, which may be that of an earlier term (R18). */
  void onLinkRetired(long linkId) {}

  /** Called when the holder of {@code link} can no longer serve any of its grants (R10). */
  void unregisterLink(GrantorLink link) {}

  /** Runs {@code action} once {@code link} may be leased again (R10). */
  void registerLink(GrantorLink link, Runnable action) {
    action.run();
  }

  /** Frees up to {@code stepLimit} edges of a dead result, and returns their number. */
  int removeEdges(int result, int stepLimit) {
    return 0;
  }

  /** Reclaims the memory of dead records. Returns whether any remain. */
  boolean reclaim(int stepLimit) {
    return grantor.reclaim(stepLimit);
  }

  /** Raises the lease limits that follow from the clock and from downstream leases. */
  void updateLeaseLimits(long nowNs) {}

  /** Returns whether a record and its body fit, after dropping other bodies if necessary. */
  final boolean tryReserve(long recordBytes, int bodyLength) {
    allocatedBytes += recordBytes;
    return recordBytes <= Integer.MAX_VALUE
        && budget.hasDependencyCapacity(recordBytes)
        && evictor.evictBodiesFor(HeapBytes.getArrayBytes(bodyLength));
  }

  /** Runs {@code action} at the end of the slice, when no table is being modified. */
  final void runBeforeFlush(Runnable action) {
    deferredActions.add(action);
  }

  final void requestLeaseRenewal() {
    isRenewalRequested = true;
  }

  final long getLocalRound() {
    return Math.floorDiv(clock.getEpochMs(), getRoundDurationMs());
  }

  final long getLocalRoundAgeNs() {
    return Math.floorMod(clock.getEpochMs(), getRoundDurationMs()) * 1_000_000;
  }

  private long getRoundDurationMs() {
    return Math.max(1, settings.leaseIntervalNs() / 1_000_000);
  }

  final int allocateLinkId() {
    return nextLinkId++;
  }
}
