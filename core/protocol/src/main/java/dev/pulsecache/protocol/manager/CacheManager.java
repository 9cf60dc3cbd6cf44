package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.CallRecord.NO_BYTES;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.work.TaskSequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The manager of a service instance: the holder of its callees' grants and the grantor of its own
 * results. See {@link Manager} for the threading contract.
 *
 * <p>A call tries {@link #findEntry}. On a miss it sends a request of the kind that {@link
 * HolderLink#prepareRead} returns, and passes the response to {@link HolderLink#install}. Either
 * outcome goes into the calling handler's {@link ReadSet}.
 *
 * <p>An incoming read tries {@link #findResult}. On a miss it runs the handler and calls {@link
 * #save}. Either outcome goes to {@link GrantorLink#respond}, or straight to a local client.
 */
public final class CacheManager extends Manager {
  /** An entry service with fewer links keeps its leases while it is idle; they cost little. */
  private static final int MIN_IDLE_LINK_COUNT = 32;

  /** A gap between two ticks is a stall from this fraction of the link timeout. */
  private static final int STALL_DIVISOR = 4;

  private static final long MIN_RESEND_TIMEOUT_NS = 2_000_000_000L;

  private static final Outcome NO_RESENDER =
      new Outcome.Unsaved(Status.UNAVAILABLE, NO_BYTES, UnsavedReason.ERROR);

  final Holder holder;
  final EarlyCutoff earlyCutoff;

  final List<Migration> migrations = new ArrayList<>();
  final List<GuardRelease> guardReleases = new ArrayList<>();
  final long[] minDeadlinesNs = new long[Deadlines.HEIGHT_COUNT];
  final ShardOutages shardOutages;
  final SecondaryLimits secondaryLimits = new SecondaryLimits(leaseLimits);
  boolean isDraining;
  boolean isIdle;

  private final long incarnationId;
  private final Map<String, LinkGroup> groupsByName = new LinkedHashMap<>();
  private final AtomicInteger clearCount = new AtomicInteger();
  private final RenewalWaiters renewalWaiters = new RenewalWaiters(this);
  private final IdleTimer idleTimer = new IdleTimer(this);
  private final long[] minRounds = new long[Deadlines.HEIGHT_COUNT];
  private Consumer<Resend> resender = resend -> resend.listener().accept(NO_RESENDER);
  private @Nullable Runnable onDrained;
  private int pendingClearCount;
  private int shardOutageDistance = Frame.ShardOutage.NONE;
  private boolean haveLeasesEnded;
  private long restartedNs = Long.MIN_VALUE;
  private long lastTickNs = Long.MAX_VALUE;

  /**
   * Creates a manager. {@code incarnationId} is a random number, from which it numbers its links.
   */
  public CacheManager(
      Clock clock, LeaseSettings settings, MemoryLimits limits, long incarnationId) {
    super(clock, settings, limits);
    this.incarnationId = incarnationId;
    this.holder = new Holder(this);
    this.shardOutages = new ShardOutages(holder.links.values());
    this.earlyCutoff = new EarlyCutoff(this, holder);
    leaseLimits.addHeight(0);
    updateLeaseLimits(clock.getMonotonicNs());
  }

  /**
   * Sets what runs handlers for early cutoff (R14). Without it, a probe revokes every dependent.
   */
  public void setRerunExecutor(Consumer<Rerun> executor) {
    earlyCutoff.executor = executor;
  }

  /** Sets what sends the calls of a {@link Migration}. Without it, no result survives a failure. */
  public void setResender(Consumer<Resend> newResender) {
    resender = newResender;
  }

  void resend(
      CallKey key, long routingHash, Consumer<Outcome> listener, Runnable congestionListener) {
    resend(key, routingHash, RequestKind.READ, listener, congestionListener);
  }

  void resend(
      CallKey key,
      long routingHash,
      RequestKind kind,
      Consumer<Outcome> listener,
      Runnable congestionListener) {
    var resend =
        new Resend(
            key,
            routingHash,
            kind,
            Math.max(MIN_RESEND_TIMEOUT_NS, 2 * settings.linkTimeoutNs()),
            outcome -> runStep(() -> listener.accept(outcome)),
            congestionListener);
    runBeforeFlush(() -> resender.accept(resend));
  }

  /** Replaces {@link LeaseSettings#getIdleTimeoutNs}. Simulations lower it. */
  public void setIdleTimeout(long timeoutNs) {
    idleTimeoutNs = timeoutNs;
    isIdle = false;
  }

  /**
   * Sets the number of entries from which late shards are not suspended (R9). Simulations lower it.
   */
  public void setMinLapseEntryCount(int entryCount) {
    shardOutages.minLapseEntryCount = entryCount;
  }

  /** Makes every suspension and revocation scan the results (R25). Simulations call it. */
  public void preferScans() {
    holder.scanCostFactor = 0;
  }

  /** Sets the store's number of shards, which tells a wide outage from a narrow one (R23). */
  public void setShardCount(int shardCount) {
    shardOutages.shardCount = shardCount;
  }

  /** Sets the number of dependents from which an entry gets a guard (R15). Simulations lower it. */
  public void setGuardThreshold(int dependentCount) {
    holder.guards.threshold = dependentCount;
  }

  /**
   * Registers a connection, established or not, to the callee {@code peerName}.
   *
   * @param leaderRead null for a service instance. For a store replica, a read that only the leader
   *     of its shard answers, whose endpoint identifies that shard.
   */
  public HolderLink openHolderLink(FrameSink sink, String peerName, @Nullable CallKey leaderRead) {
    String groupName = leaderRead == null ? peerName : leaderRead.getEndpoint();
    LinkGroup group = groupsByName.computeIfAbsent(groupName, _ -> new LinkGroup(this, leaderRead));
    var link = new HolderLink(this, sink, peerName, group, incarnationId);
    runStep(
        () -> {
          holder.links.put(link.id, link);
          group.links.add(link);
          link.send(new Frame.Identify(link.publicId));
        });
    return link;
  }

  /** Returns the servable entry for a downstream call (R8). Lock-free, on any thread. */
  public @Nullable CachedResponse findEntry(CallKey key) {
    return hasFailed() ? null : holder.entries.findServable(key, clock);
  }

  /** Returns the servable result of a call to this instance (R8). Lock-free, on any thread. */
  public @Nullable CachedResponse findResult(CallKey key) {
    return hasFailed() ? null : grantor.results.findServable(key, clock);
  }

  /**
   * Lets a read for which {@link #findResult} returned null wait briefly, if its result lacks only
   * a lease, or is suspended while a shard changes its leader. If this returns true, {@code
   * listener} later gets the servable result, or null.
   */
  public boolean awaitRenewal(CallKey key, Consumer<@Nullable CachedResponse> listener) {
    restartLeases();
    CachedResponse result = grantor.results.find(key);
    if (result != null) {
      runStep(() -> holder.suspensions.checkResult(result.slot)); // R25: those in use go first.
    }
    return result != null
        && !hasFailed()
        && renewalWaiters.tryAddResult(result, restartedNs, listener);
  }

  /**
   * Like {@link #awaitRenewal}, for a call for which {@link #findEntry} returned null. It waits
   * only while a shard beneath the entry changes its leader (R23).
   */
  public boolean awaitEntry(CallKey key, Consumer<@Nullable CachedResponse> listener) {
    CachedResponse entry = holder.entries.find(key);
    return entry != null
        && !hasFailed()
        && renewalWaiters.tryAddEntry(entry, holder.getLink(entry.slot), listener);
  }

  /** R23: returns whether an outage of a shard is announced on any link. */
  public boolean hasShardOutage() {
    return shardOutageDistance < Frame.ShardOutage.NONE;
  }

  /** R19. */
  void restartLeases() {
    if (haveLeasesEnded) {
      haveLeasesEnded = false;
      restartedNs = clock.getMonotonicNs();
      Deadlines.markUsed(leaseLimits.timesNs);
      runStep(() -> holder.links.values().forEach(link -> link.restartLease(restartedNs)));
    }
  }

  @Override
  void onLeaseRequested() {
    restartLeases();
  }

  /** R19: an idle manager whose callers need no lease needs none either. */
  private void endLeasesIfIdle(long nowNs) {
    // A migration needs the leases of the new links (R6).
    boolean wasUsed = leaseLimits.pollUsed() || !migrations.isEmpty();
    if (wasUsed) {
      restartLeases();
    }
    isIdle = idleTimer.pollTimeout(wasUsed, nowNs) || (isIdle && !wasUsed);
    if (isIdle
        && !haveLeasesEnded
        && (holder.links.size() >= MIN_IDLE_LINK_COUNT || !grantor.links.isEmpty())
        && grantor.links.values().stream().noneMatch(GrantorLink::isLeased)) {
      haveLeasesEnded = true;
      holder.links.values().forEach(HolderLink::endIdleLease);
    }
  }

  /**
   * Returns the newest result for {@code key} in any state, for an audit. It must not be served.
   */
  public @Nullable CachedResponse peekResult(CallKey key) {
    return grantor.results.find(key);
  }

  /** Returns an empty read set for a handler that is about to start. Callable on any thread. */
  public ReadSet newReadSet() {
    return new ReadSet(clearCount.get());
  }

  /** Returns whether a clear has named entries by their present link, so that none may move. */
  boolean isClearing() {
    return pendingClearCount > 0;
  }

  /** R1: saves a handler's output as a result if everything that it consumed is still valid. */
  public Outcome save(CallKey key, Status status, byte[] body, ReadSet readSet) {
    return hasFailed()
        ? new Outcome.Unsaved(status, body, UnsavedReason.DISABLED)
        : callStep(() -> trySave(key, status, body, readSet));
  }

  private Outcome trySave(CallKey key, Status status, byte[] body, ReadSet readSet) {
    Deadlines.markUsed(leaseLimits.timesNs);
    UnsavedReason reason = checkSave(key, status, body, readSet);
    if (reason != null) {
      return new Outcome.Unsaved(status, body, reason.applyExpiry(readSet.expiry, clock));
    }
    // A guard must not take the room that was checked for the result.
    long guardBytes = AggregateGrants.MAX_PER_RESULT * AggregateGrants.MAX_RECORD_BYTES;
    CachedResponse[] guards =
        budget.hasDependencyCapacity(
                grantor.getResultBytes(key, readSet.entries.size()) + guardBytes)
            ? holder.guards.replaceHotEntries(readSet.entries)
            : AggregateGrants.NONE;
    return addResult(key, status, body, readSet, guards);
  }

  /** Saves a guard under the same conditions as any other result, or returns null. */
  @Nullable CachedResponse saveGuard(CallKey key, ReadSet readSet) {
    return checkSave(key, Status.OK, NO_BYTES, readSet) == null
        ? addResult(key, Status.OK, NO_BYTES, readSet, AggregateGrants.NONE)
        : null;
  }

  private CachedResponse addResult(
      CallKey key, Status status, byte[] body, ReadSet readSet, CachedResponse[] guards) {
    if (!leaseLimits.hasHeight(readSet.height)) {
      leaseLimits.addHeight(readSet.height);
      updateLeaseLimits(clock.getMonotonicNs());
    }
    boolean isSuspended =
        holder.entries.suspendedCount > 0
            && readSet.entries.stream().anyMatch(entry -> holder.entries.isSuspended(entry.slot));
    CachedResponse result =
        grantor.addResult(
            key,
            status,
            body,
            readSet.height,
            readSet.expiry,
            guards,
            readSet.entries.size(),
            AggregateGrants.isGuard(key.getEndpoint())
                ? 0
                : Math.clamp(readSet.runCount, 1, Integer.MAX_VALUE),
            isSuspended);
    for (CachedResponse entry : readSet.entries) {
      holder.edges.add(result.slot, entry);
    }
    if (isSuspended) {
      holder.suspensions.blockNewResult(result.slot);
    }
    return result;
  }

  private @Nullable UnsavedReason checkSave(
      CallKey key, Status status, byte[] body, ReadSet readSet) {
    if (readSet.getUnsavedReason() != null) {
      return readSet.getUnsavedReason();
    } else if (!status.isCacheable()) {
      return UnsavedReason.ERROR;
    } else if (isDraining) {
      return UnsavedReason.DISABLED;
    } else if (readSet.clearCount != clearCount.get()) {
      return UnsavedReason.INVALIDATED;
    } else if (readSet.height > Deadlines.MAX_HEIGHT) {
      return UnsavedReason.TOO_HIGH;
    } else if (!tryReserve(grantor.getResultBytes(key, readSet.entries.size()), body.length)) {
      return UnsavedReason.OUT_OF_BUDGET;
    }
    // The entries are checked last, because making room may have evicted one.
    long leaseLimitNs = leaseLimits.getNs(readSet.height);
    long secondaryLimitNs = secondaryLimits.getMaxLimitNs(readSet.height);
    for (CachedResponse entry : readSet.entries) {
      if (!entry.table.equals(holder.entries)) {
        throw new IllegalArgumentException(
            "readSet holds " + entry.getKey() + ", which is no entry");
      } else if (!entry.isValid()) {
        // R26: each read of a call displaces its entry while that is suspended and unservable.
        CachedResponse successor = holder.entries.find(entry.getKey());
        return successor != null && successor.isValid() && !successor.isActive()
            ? UnsavedReason.LEASE_BEHIND
            : UnsavedReason.INVALIDATED;
      }
      if (!holder.coversLimits(entry, leaseLimitNs, secondaryLimitNs)) {
        return UnsavedReason.LEASE_BEHIND;
      }
    }
    return null;
  }

  /**
   * Revokes the results and releases the entries whose key matches {@code filter}. Handlers that
   * are running are not saved. {@code onCleared} runs when this instance serves none of them any
   * more.
   */
  public void clear(Predicate<CallKey> filter, Runnable onCleared) {
    runStep(() -> scheduleClear(filter, onCleared));
  }

  /** Runs {@code onFreed} when no caller serves a result that has been revoked so far (R3, R7). */
  public void awaitRevocations(Runnable onFreed) {
    runStep(() -> grantor.awaitedResults.awaitRevocations(onFreed));
  }

  private void scheduleClear(Predicate<CallKey> filter, Runnable onCleared) {
    clearCount.incrementAndGet();
    pendingClearCount++;
    var tasks = new TaskSequence(work);
    tasks.add(grantor.createRevocationScan(filter, Revocation.CLEARED));
    for (HolderLink link : holder.links.values()) {
      long[] grantIds =
          link.entriesByGrantId
              .keySet()
              .longStream()
              .filter(
                  id ->
                      filter.test(holder.entries.getHandle(link.entriesByGrantId.get(id)).getKey()))
              .toArray();
      tasks.add(
          new RevocationTask(
              holder,
              link,
              grantIds,
              RevocationTask.Mode.RELEASE,
              Collections.nCopies(grantIds.length, Revocation.CLEARED)));
    }
    tasks.runAfterEarlierTasks(
        () -> {
          pendingClearCount--;
          runBeforeFlush(onCleared);
        });
  }

  /** Revokes the results that {@code observer} observes and that have had no hit. */
  public void revokeUnusedResults(ReuseObserver observer) {
    runStep(
        () ->
            work.add(
                grantor.createRevocationScan(
                    key -> {
                      CachedResponse result = grantor.results.find(key);
                      return result != null && observer.equals(result.reuseObserver);
                    },
                    Revocation.EVICTED)));
  }

  /** Returns, for each endpoint, the written keys behind a few of its recent saves. */
  public List<FillHistory.WriteSample> listWriteSamples() {
    return grantor.fillHistory.listWriteSamples(clock.getMonotonicNs());
  }

  public LeaseSettings getSettings() {
    return settings;
  }

  /**
   * R12: stops saving for good, revokes every result and releases every entry. Calls still work,
   * uncached. {@code onDrained} runs once the last release is enqueued.
   */
  public void drain(Runnable onDrained) {
    isDraining = true;
    runStep(() -> holder.links.values().forEach(HolderLink::flushReplies));
    clear(_ -> true, () -> {});
    this.onDrained = onDrained;
  }

  /**
   * R18: closes and retires the store links of a drained manager. A leader that is handing over
   * would otherwise leave them to its successor, which waits a lease for a holder that has exited.
   * {@code onRetired} runs when each shard has confirmed that, or has failed to answer.
   */
  public void retireStoreLinks(Runnable onRetired) {
    runStep(
        () -> {
          List<LinkGroup> groups =
              groupsByName.values().stream().filter(group -> group.leaderRead != null).toList();
          groups.forEach(LinkGroup::closeLinks);
          scanHolderLinks(clock.getMonotonicNs());
          var _ =
              CompletableFuture.allOf(
                      groups.stream()
                          .map(LinkGroup::confirmRetirement)
                          .toArray(CompletableFuture<?>[]::new))
                  .thenRun(() -> runBeforeFlush(onRetired));
        });
  }

  @Override
  boolean continueWork() {
    boolean hasMoreWork = false;
    for (int index = 0; index < migrations.size(); index++) {
      hasMoreWork |= migrations.get(index).advance();
    }
    migrations.removeIf(Migration::isStopped);
    guardReleases.removeIf(GuardRelease::tryRelease);
    if (onDrained != null
        && grantor.results.getRecordCount() == 0
        && holder.entries.getRecordCount() == 0) {
      runBeforeFlush(onDrained);
      onDrained = null;
    }
    return hasMoreWork;
  }

  @Override
  void handleTick(long nowNs) {
    if (lastTickNs < nowNs - settings.linkTimeoutNs() / STALL_DIVISOR) {
      holder.links.values().forEach(link -> link.lease.excuseStall(nowNs - lastTickNs, nowNs));
    }
    lastTickNs = nowNs;
    super.handleTick(nowNs);
    // A lapse stops the rounds (R13), so only the tick notices that a renewal is due.
    if (!renewalWaiters.isEmpty() || hasShardOutage()) {
      requestLeaseRenewal();
    }
  }

  @Override
  void scanHolderLinks(long nowNs) {
    endLeasesIfIdle(nowNs);
    holder.links.values().removeIf(link -> link.tryRemove(nowNs));
    groupsByName.values().removeIf(group -> !group.tick(nowNs));
    for (HolderLink link : holder.links.values()) {
      link.tick(nowNs);
    }
    shardOutages.classifyLinks(nowNs);
  }

  /** R5: the lease limit of a height is the earliest deadline of any lower height. */
  @Override
  void updateLeaseLimits(long nowNs) {
    Arrays.fill(minDeadlinesNs, Long.MAX_VALUE);
    Arrays.fill(minRounds, Long.MAX_VALUE);
    // R23: the end of an outage must not overtake the resumptions that precede it.
    if (!holder.suspensions.hasPendingChecks()) {
      shardOutageDistance = Frame.ShardOutage.NONE;
    }
    for (HolderLink link : holder.links.values()) {
      if (!link.isNarrowlyAffected()) {
        shardOutageDistance = Math.min(shardOutageDistance, link.getShardOutageDistance(nowNs));
      }
      Deadlines deadlines = link.lease.deadlines;
      if (link.lease.boundsLeaseLimits()) {
        for (int mask = deadlines.heightMask; mask != 0; mask &= mask - 1) {
          int height = Integer.numberOfTrailingZeros(mask);
          minDeadlinesNs[height] = Math.min(minDeadlinesNs[height], deadlines.getNs(height));
          minRounds[height] = Math.min(minRounds[height], deadlines.rounds[height]);
        }
      }
    }
    long localRound = getLocalRound();
    if (!migrations.isEmpty()) {
      addProjectedDeadlines(nowNs, localRound);
    }
    long leaseLimitNs = nowNs + settings.leaseDurationNs();
    long round = Long.MAX_VALUE;
    for (int height = 0; height < Deadlines.HEIGHT_COUNT; height++) {
      if (leaseLimits.hasHeight(height)) {
        if (leaseLimitNs > leaseLimits.getNs(height)) {
          renewalWaiters.recordRenewal(height, leaseLimitNs, nowNs);
        }
        leaseLimits.raise(height, leaseLimitNs, round == Long.MAX_VALUE ? localRound : round);
      }
      leaseLimitNs = Math.min(leaseLimitNs, minDeadlinesNs[height]);
      round = Math.min(round, minRounds[height]);
    }
    secondaryLimits.raiseLimits(holder.links.values());
    renewalWaiters.notifyWaiters(nowNs);
  }

  /**
   * R16: keeps the lease limits within what the successors of closed links can cover (R6). A limit
   * that no link bounds rises to a whole lease and never falls, so each level of the call graph
   * would wait in turn until its new link has reached it. See
   * journal/bugs/late-results-after-a-reset.md.
   */
  private void addProjectedDeadlines(long nowNs, long localRound) {
    long roundStartNs = nowNs - getLocalRoundAgeNs();
    int unboundedMask = 0;
    for (int height = 0; height < Deadlines.HEIGHT_COUNT; height++) {
      unboundedMask |= minDeadlinesNs[height] == Long.MAX_VALUE ? 1 << height : 0;
    }
    for (HolderLink link : holder.links.values()) {
      if (link.awaitsSuccessor()) {
        for (int mask = link.lease.deadlines.heightMask & unboundedMask;
            mask != 0;
            mask &= mask - 1) {
          int height = Integer.numberOfTrailingZeros(mask);
          minDeadlinesNs[height] =
              Math.min(minDeadlinesNs[height], link.lease.projectDeadlineNs(height, roundStartNs));
          minRounds[height] = Math.min(minRounds[height], localRound);
        }
      }
    }
  }

  @Override
  int getShardOutageDistance() {
    return shardOutageDistance;
  }

  @Override
  void unregisterLink(GrantorLink link) {
    link.removeFromExitRecord();
  }

  @Override
  void onResultFreed(int result) {
    holder.onResultFreed(result);
  }

  @Override
  int removeEdges(int result, int stepLimit) {
    return holder.removeEdges(result, stepLimit);
  }

  @Override
  boolean reclaim(int stepLimit) {
    boolean hasDeadResults = super.reclaim(stepLimit);
    return holder.reclaim(stepLimit) || hasDeadResults;
  }

  /** Returns the sum of the entries and the results, without the cost of {@link #getStats}. */
  public long countCachedRecords() {
    return (long) holder.entries.getRecordCount() + grantor.results.getRecordCount();
  }

  @Override
  public ManagerStats getStats() {
    return createStats(holder);
  }
}
