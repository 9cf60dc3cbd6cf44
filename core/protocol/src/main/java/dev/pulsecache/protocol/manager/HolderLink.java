package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.StampedTable.SUSPENDED_BY_INPUT;
import static dev.pulsecache.protocol.manager.StampedTable.SUSPENDED_BY_LINK;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.HolderLease.State;
import dev.pulsecache.protocol.table.RecordTable;
import dev.pulsecache.protocol.work.TaskSequence;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The holder's end of a link: it installs entries, tracks the lease and acknowledges. When the link
 * is late or closed, it suspends its entries (R20). When it is closed or about to close, a {@link
 * Migration} moves what depends on them to other links.
 */
public final class HolderLink extends ProtocolLink {
  private static final int RELEASE_BATCH_SIZE = 256;

  final HolderLease lease;
  final LinkGroup group;
  final TaskSequence tasks;

  /** The id under which the grantor knows this link (R18). */
  final long publicId;

  final Long2IntOpenHashMap entriesByGrantId = new Long2IntOpenHashMap();

  int suspendedEntryCount;

  private final CacheManager cache;
  private final Holder holder;
  private final LongArrayList pendingAcks = new LongArrayList();
  private final IntArrayList pendingResultCounts = new IntArrayList(0);
  private final LongArrayList pendingReleases = new LongArrayList();
  private final Queue<Consumer<long[]>> reclaimListeners = new ArrayDeque<>(0);
  private final IdleTimer idleTimer;
  private @Nullable Migration migration;
  private boolean isMigrationRequested;

  /** Whether the migration of an open link is in its last round. */
  private boolean isGoingAway;

  /** Null unless the grantor's witness has been asked, and has reported no exit yet (R24). */
  private @Nullable FrameSink witnessLink;

  private boolean isRetired;
  private boolean hasSuspendedEntries;
  private int suspensionTaskCount;
  private int resumptionTaskCount;

  /** Whether the peer has sent a lease or an answer, unlike a store follower or a dead process. */
  private boolean isConfirmed;

  private long lastSampleNs;
  private long lapseEndNs = Long.MIN_VALUE;
  private int grantorOutageDistance = Frame.ShardOutage.NONE;

  HolderLink(
      CacheManager manager, FrameSink sink, String peerName, LinkGroup group, long incarnationId) {
    super(manager, sink, peerName);
    this.cache = manager;
    this.holder = manager.holder;
    this.lease = new HolderLease(manager);
    this.group = group;
    this.tasks = new TaskSequence(manager.work);
    this.idleTimer = new IdleTimer(manager);
    this.publicId = incarnationId + id;
    entriesByGrantId.defaultReturnValue(RecordTable.NONE);
  }

  /**
   * Returns the kind with which to send a read that should be saved. Call it just before sending:
   * the first call asks the grantor for a lease.
   */
  public RequestKind prepareRead() {
    Deadlines.markUsed(lease.deadlines.timesNs);
    cache.restartLeases();
    requestLease();
    State state = lease.getState();
    boolean isExcluded = state == State.LEAVING || state == State.LATE;
    return cache.isDraining || (isExcluded && !suspendsNewEntries())
        ? RequestKind.READ_UNSAVED
        : RequestKind.READ;
  }

  /**
   * R26: returns whether this is a suspended store link. No other process can take its reads, and
   * unsaved ones would keep its leader slow, so it keeps gaining entries.
   */
  boolean suspendsNewEntries() {
    return hasSuspendedEntries && lease.getPosition() != null;
  }

  /** R26: returns whether the primary lease limits leave out an entry of this link. */
  boolean boundsSecondaryLimits() {
    return suspendedEntryCount > 0;
  }

  /** R16: returns whether this is a closed service link whose suspended entries may still move. */
  boolean awaitsSuccessor() {
    return isClosed && hasSuspendedEntries && group.leaderRead == null;
  }

  /** R17: returns whether the entries of the closed link {@code old} may move to this one. */
  boolean canSucceed(HolderLink old) {
    return lease.canSucceed(old.lease) || canSucceedWhileSuspended(old);
  }

  /**
   * R26: returns whether they may move here and stay suspended. A caller may not have learned of
   * their suspension yet, so this link must also cover the deadline of {@code old}.
   */
  boolean canSucceedWhileSuspended(HolderLink old) {
    long deadlineNs = lease.deadlines.getSecondaryNs(0);
    return suspendsNewEntries()
        && old.hasSuspendedEntries
        && !old.isSuspending()
        && deadlineNs >= old.lease.deadlines.getNs(0)
        && deadlineNs >= cache.secondaryLimits.getMaxLimitAboveNs(0);
  }

  /** Returns the clock sample for a request that is about to be sent, if one is useful. */
  public Frame.@Nullable ClockSample pollClockSample(long nowNs) {
    if (!isRenewed() || nowNs - lastSampleNs < getSampleIntervalNs() / 4) {
      return null;
    }
    lastSampleNs = nowNs;
    manager.runStep(this::flushReplies);
    return new Frame.ClockSample(nowNs);
  }

  private boolean isRenewed() {
    State state = lease.getState();
    return !isClosed
        && state != State.UNLEASED
        && state != State.AWAITING_LEASE
        && state != State.IDLE;
  }

  private long getSampleIntervalNs() {
    return manager.settings.getSampleIntervalNs(lease.getDurationNs());
  }

  /** Starts the lease exchange, which also drives {@link #isLate}. Idempotent. */
  public void requestLease() {
    if (lease.getState() == State.UNLEASED) {
      lease.transitionTo(State.AWAITING_LEASE);
      manager.runStep(this::sendClockSample);
    }
  }

  /** Returns whether the grantor's lease is overdue, so that calls should prefer another peer. */
  public boolean isLate() {
    return lease.isLate();
  }

  /**
   * Moves the dependents of this link's entries to other links, because the grantor is leaving or
   * slow. It may serve new calls while {@link #acceptsEntries} holds. Idempotent.
   */
  public void migrateEntries() {
    if (!isMigrationRequested) {
      isMigrationRequested = true;
      manager.runStep(
          () -> {
            cache.restartLeases();
            startMigration();
          });
    }
  }

  /**
   * Like {@link #migrateEntries}, for a grantor whose responses must not outlast a lease. What has
   * not moved by then is revoked. Unlike a close, this releases the grants, so no write waits.
   */
  public void abandonEntries() {
    migrateEntries();
    manager.runStep(
        () -> {
          stopAcceptingEntries();
          if (migration != null) {
            migration.limitDuration(manager.settings.leaseDurationNs() / 4 * 3);
          }
        });
  }

  /**
   * R10: returns whether a store leader may have registered this link, although no lease would show
   * the failure of that leader.
   *
   * @param lastReadNs when the link last carried a read
   */
  public boolean needsLeaderCheck(long lastReadNs, long nowNs) {
    long registrationEndNs =
        Math.max(lease.deadlines.getNs(0), lastReadNs + manager.settings.leaseDurationNs());
    return group.leaderRead != null
        && !isClosed
        && !isRenewed()
        && nowNs < registrationEndNs + manager.settings.leaseIntervalNs();
  }

  /** R18: looks for a successor of this link's leader, which waits until the link is retired. */
  public void searchLeader() {
    manager.runStep(group::searchLeader);
  }

  /** Returns whether a saved response on this link becomes an entry. */
  public boolean acceptsEntries() {
    return !isClosed && !isGoingAway;
  }

  void stopAcceptingEntries() {
    isGoingAway = true;
    flushReplies();
  }

  /** Returns whether closing the link would revoke no result and leave no grant behind. */
  public boolean isUnused() {
    return entriesByGrantId.isEmpty() && pendingAcks.isEmpty() && pendingReleases.isEmpty();
  }

  /**
   * Closes the link if it has neither a lease nor entries. The caller has no request outstanding on
   * it.
   */
  public void closeIfUnused() {
    if (isUnused() && !isRenewed() && !lease.boundsLeaseLimits()) {
      isConfirmed = false; // The peer has not failed.
      close("the link is idle");
    }
  }

  /**
   * Handles the response to the call {@code key}, and installs an entry if it is saved.
   *
   * @param routingHash whatever is needed to route a {@link Resend} of the call
   */
  public Outcome install(CallKey key, long routingHash, Frame.Response response) {
    return manager.callStep(() -> tryInstall(key, routingHash, response));
  }

  private Outcome tryInstall(CallKey key, long routingHash, Frame.Response response) {
    if (response.status().isCacheable()) {
      confirmPeer();
    }
    UnsavedReason reason;
    if (!(response instanceof Frame.SavedResponse saved)) {
      reason = ((Frame.UnsavedResponse) response).reason();
    } else if (saved.height() < 0
        || saved.height() > Deadlines.MAX_HEIGHT
        || saved.guardIds().length > AggregateGrants.MAX_PER_RESULT
        || !saved.status().isCacheable()
        || entriesByGrantId.containsKey(saved.grantId())) {
      rejectFrame(saved);
      reason = UnsavedReason.ERROR;
    } else if (!acceptsEntries() || cache.isDraining) {
      reason = UnsavedReason.DISABLED;
    } else if (!manager.tryReserve(
        holder.entries.getRecordBytes(key.getArgument()), saved.body().length)) {
      reason = UnsavedReason.OUT_OF_BUDGET;
    } else {
      CachedResponse[] guards = findGuards(saved.guardIds());
      if (guards != null) {
        lease.deadlines.addHeight(saved.height());
        CachedResponse displaced =
            holder.entries.suspendedCount == 0 ? null : holder.entries.find(key);
        CachedResponse entry = holder.addEntry(this, key, routingHash, saved, guards);
        // Equal bytes prove nothing about a store key, which may stand for rows of a database.
        if (displaced != null && !displaced.isActive() && displaced.height > 0) {
          var _ = holder.replacer.tryReplace(displaced, entry); // R16, without a call of its own.
        }
        return entry;
      }
      reason = UnsavedReason.INVALIDATED;
    }
    discard(response);
    if (response instanceof Frame.SavedResponse saved) {
      reason = reason.applyExpiry(saved.expiry(), manager.clock);
    }
    return new Outcome.Unsaved(response.status(), response.body(), reason);
  }

  /** Returns the entries of {@code guardIds}, or null if one has been removed. */
  private CachedResponse @Nullable [] findGuards(long[] guardIds) {
    CachedResponse[] guards =
        guardIds.length == 0 ? AggregateGrants.NONE : new CachedResponse[guardIds.length];
    for (int index = 0; index < guards.length; index++) {
      int entry = entriesByGrantId.get(guardIds[index]);
      if (entry == RecordTable.NONE) {
        return null;
      }
      guards[index] = holder.entries.getHandle(entry);
      guards[index].recordHit();
    }
    return guards;
  }

  private void installGuard(Frame.Guard guard) {
    tryInstall(
        holder.guards.createKey(),
        0,
        new Frame.SavedResponse(
            0,
            Status.OK,
            CallRecord.NO_BYTES,
            guard.grantId(),
            guard.height(),
            null,
            AggregateGrants.NO_IDS,
            0,
            Frame.Response.UNKNOWN_SERVICE_TIME,
            guard.isSuspended()));
  }

  /** Handles a response that no caller awaits. Every response is installed or discarded (R12). */
  public void discard(Frame.Response response) {
    if (response instanceof Frame.SavedResponse saved) {
      manager.runStep(() -> enqueueRelease(saved.grantId()));
    }
  }

  @Override
  void handleControlFrame(Frame frame, long nowNs) {
    switch (frame) {
      case Frame.Invalidate invalidate ->
          scheduleRevocation(
              invalidate.grantIds(), RevocationTask.Mode.INVALIDATE, invalidate.revocations());
      case Frame.Suspend suspend ->
          scheduleSuspension(suspend.grantIds(), SUSPENDED_BY_INPUT, true);
      case Frame.Resume resume -> scheduleSuspension(resume.grantIds(), SUSPENDED_BY_INPUT, false);
      case Frame.Ping _ ->
          send(new Frame.HolderPong(HolderMonitor.hasDependentCallers(manager.grantor)));
      // R23: the end of an outage must not overtake the resumptions that precede it.
      case Frame.ShardOutage outage ->
          tasks.runAfterEarlierTasks(() -> setGrantorOutageDistance(outage.distance()));
      case Frame.Witness announcement -> peerWitness = announcement;
      case Frame.Zone zone -> lease.setGrantorZone(zone.name());
      case Frame.Fence fence when fence.height() <= Deadlines.MAX_HEIGHT -> {
        var ack = new Frame.FenceAck(fence.fenceId(), fence.height());
        tasks.runAfterEarlierTasks(() -> lease.deadlines.cancelSecondary(fence.height()));
        runWhenChangesTakeEffect(fence.height(), () -> send(ack));
      }
      case Frame.Guard guard -> installGuard(guard);
      case Frame.Probe probe -> cache.earlyCutoff.handleProbe(this, probe);
      case Frame.Reclaimed reclaimed when !reclaimListeners.isEmpty() ->
          reclaimListeners.remove().accept(reclaimed.grantIds());
      case Frame.Lease renewal when HolderLease.isWellFormed(renewal) -> {
        lease.recordArrival(renewal, nowNs);
        // R5: a lease takes effect only after the invalidations and suspensions that precede it.
        tasks.runAfterEarlierTasks(() -> applyLease(renewal));
      }
      default -> rejectFrame(frame);
    }
  }

  private void setGrantorOutageDistance(int distance) {
    grantorOutageDistance = distance;
    manager.requestLeaseRenewal();
  }

  private void applyLease(Frame.Lease renewal) {
    if (isClosed) {
      return;
    }
    if (lease.mayBeEarliest(cache.minDeadlinesNs) || boundsSecondaryLimits()) {
      manager.requestLeaseRenewal();
    }
    lease.extend(renewal);
    announceWitness();
    announceZone();
    confirmPeer();
    long nowNs = manager.clock.getMonotonicNs();
    if (lease.getState() == State.AWAITING_LEASE || lease.getState() == State.LATE) {
      boolean isCurrent =
          !lease.hasLapsedHeight(nowNs)
              && (hasSuspendedEntries ? lease.tryRejoin(nowNs) : lease.canJoin(nowNs));
      lease.transitionTo(isCurrent ? State.CURRENT : State.LATE);
      if (!isCurrent && !hasSuspendedEntries && lease.getPosition() != null && acceptsEntries()) {
        setEntriesSuspended(true);
      }
      // The previous sample may have waited for the connection, which shortens every deadline.
      sendClockSample();
    } else if (lease.getState() == State.RECOVERING && lease.hasRecovered(nowNs)) {
      lease.transitionTo(State.CURRENT);
    }
    if (hasSuspendedEntries && lease.canResume()) {
      setEntriesSuspended(false);
    }
    group.closeSupersededLinks(this);
  }

  private void confirmPeer() {
    if (!isConfirmed) {
      isConfirmed = true;
      reportRetiredLinks(group.getRetiredIds());
    }
  }

  void reportRetiredLinks(long[] linkIds) {
    if (isConfirmed && !isClosed && linkIds.length > 0) {
      send(new Frame.Retire(linkIds));
    }
  }

  /**
   * Sends {@code frame}, and passes the answer to {@code listener} unless the link closes first.
   */
  void sendReclaim(Frame.Reclaim frame, Consumer<long[]> listener) {
    reclaimListeners.add(listener);
    send(frame);
  }

  @Override
  void handleClose() {
    pendingAcks.clear();
    pendingResultCounts.clear();
    pendingReleases.clear();
    if (isConfirmed) {
      group.searchLeader();
    }
    if (lease.getState() == State.IDLE) {
      cache.restartLeases();
    }
    if (lease.getState() == State.CURRENT) {
      lease.transitionTo(State.RECOVERING);
    }
    if (peerWitness != null && isConfirmed && !(isGoingAway && entriesByGrantId.isEmpty())) {
      var confirmation = new Frame.SuspensionDone(peerWitness.processId(), publicId);
      witnessLink = exits.sendQuery(peerWitness, _ -> handleExit(confirmation));
    }
    startMigration();
  }

  /** R24: the grantor's own grantors wait until nothing derived from this link is servable. */
  private void handleExit(Frame.SuspensionDone confirmation) {
    FrameSink toWitness = witnessLink;
    if (toWitness == null) {
      return;
    }
    witnessLink = null;
    setEntriesSuspended(true);
    if (lease.acceptsDependents()) {
      leaveLeaseLimits();
    }
    IntStream.range(0, Deadlines.HEIGHT_COUNT).forEach(lease.deadlines::cancelSecondary);
    runWhenChangesTakeEffect(0, () -> toWitness.send(confirmation));
  }

  /**
   * Runs {@code action} when this link's invalidations and suspensions so far, of entries from
   * {@code height} upwards, have taken effect at every level.
   */
  private void runWhenChangesTakeEffect(int height, Runnable action) {
    tasks.runAfterEarlierTasks(
        () -> {
          cache.secondaryLimits.cancelLimits(height + 1);
          manager.requestLeaseRenewal();
          LinkFences.awaitHolders(manager, height + 1, action);
        });
  }

  private void startMigration() {
    if (!lease.acceptsDependents() && !hasSuspendedEntries) {
      releaseEntries();
    } else if (migration == null) {
      migration = new Migration(cache, this);
    }
  }

  /** Revokes what still depends on this link, which is closed or about to close. */
  void releaseEntries() {
    stopAcceptingEntries();
    if (migration != null) {
      migration.stop();
      migration = null;
    }
    hasSuspendedEntries = false;
    long[] grantIds = entriesByGrantId.keySet().toLongArray();
    scheduleRevocation(grantIds, RevocationTask.Mode.RELEASE_RESPONSES);
    tasks.runAfterEarlierTasks(
        () -> cache.guardReleases.add(new GuardRelease(holder, this, grantIds)));
    if (lease.acceptsDependents()) {
      leaveLeaseLimits();
    }
  }

  /** R9: leaves R5's minimum once the tasks so far have suspended or revoked every dependent. */
  private void leaveLeaseLimits() {
    lease.transitionTo(State.LEAVING);
    tasks.runAfterEarlierTasks(
        () -> {
          lease.transitionTo(State.LATE);
          manager.requestLeaseRenewal();
        });
  }

  private void setEntriesSuspended(boolean isSuspended) {
    hasSuspendedEntries = isSuspended;
    scheduleSuspension(entriesByGrantId.keySet().toLongArray(), SUSPENDED_BY_LINK, isSuspended);
    if (!isSuspended) {
      resumptionTaskCount++;
      tasks.runAfterEarlierTasks(
          () -> {
            resumptionTaskCount--;
            manager.requestLeaseRenewal();
          });
    }
  }

  private void scheduleSuspension(long[] grantIds, int flag, boolean isSet) {
    tasks.addAfterEarlierTasks(new SuspensionTask(holder, this, grantIds, flag, isSet));
    if (isSet) {
      suspensionTaskCount++;
      tasks.runAfterEarlierTasks(() -> suspensionTaskCount--);
    }
  }

  /** R25: returns whether a suspended entry of this link may have dependents that are not yet. */
  boolean isSuspending() {
    return suspensionTaskCount > 0;
  }

  /**
   * R9: returns whether the link must stop holding back the lease limits. While a new leader is
   * granting its keys, a short lapse of all results costs less than the misses of its dependents,
   * because reads wait for the renewal (R8).
   */
  private boolean isSuspensionDue(long nowNs) {
    boolean isRenewalExpected =
        isClosed
            ? group.findSuccessor(this) != null
            : lease.isOriginRenewing(nowNs) && lease.isSlowLeaderAwaited();
    boolean isLapseAnnounced = grantorOutageDistance < Frame.ShardOutage.NONE;
    return (lease.hasRecoveryTimedOut(nowNs, isRenewalExpected, isLapseAnnounced)
            && !tryLapse(nowNs))
        || (migration != null && migration.isServiceUnavailable());
  }

  /** Once chosen, a lapse lasts while the link's entries move, although their number falls. */
  private boolean tryLapse(long nowNs) {
    long endNs = lease.getStateStartNs() + ShardOutages.MAX_LAPSE_NS;
    if (group.leaderRead != null
        && lapseEndNs != endNs
        && !isNarrowlyAffected()
        && cache.shardOutages.prefersLapse()) {
      lapseEndNs = endNs;
    }
    return nowNs < lapseEndNs;
  }

  void scheduleRevocation(long[] grantIds, RevocationTask.Mode mode) {
    scheduleRevocation(grantIds, mode, Collections.nCopies(grantIds.length, Revocation.LINK_LOST));
  }

  void scheduleRevocation(long[] grantIds, RevocationTask.Mode mode, List<Revocation> revocations) {
    tasks.add(new RevocationTask(holder, this, grantIds, mode, revocations));
  }

  /** R23: returns the number of links to a shard that is changing its leader, this one included. */
  int getShardOutageDistance(long nowNs) {
    if (group.leaderRead == null) {
      return lease.acceptsDependents() && !isClosed
          ? grantorOutageDistance + 1
          : Frame.ShardOutage.NONE;
    }
    return isShardAwaited(nowNs) ? 1 : Frame.ShardOutage.NONE;
  }

  /** R23: returns whether this is a store link whose entries will probably be servable soon. */
  boolean isShardAwaited(long nowNs) {
    return group.leaderRead != null
        && (lease.isOverdue() || hasSuspendedEntries || resumptionTaskCount > 0)
        && lease.isOutageRecent(nowNs)
        && !entriesByGrantId.isEmpty();
  }

  /** Returns whether this is a store link whose outage must delay only the calls for its keys. */
  public boolean isNarrowlyAffected() {
    return group.leaderRead != null && !cache.shardOutages.isWide(this);
  }

  /** R18: retires a closed link when possible. Returns whether it has also left its group. */
  boolean tryRemove(long nowNs) {
    if (isClosed
        && !isRetired
        && (entriesByGrantId.isEmpty() || nowNs >= lease.deadlines.getNs(0))) {
      isRetired = true;
      group.retireLink(this, nowNs);
    }
    return isRetired && entriesByGrantId.isEmpty() && group.links.remove(this);
  }

  void tick(long nowNs) {
    State state = lease.getState();
    if (state == State.CURRENT && !lease.isOnTime(nowNs)) {
      manager.linkTimeoutCount++;
      group.searchLeader();
      manager.grantor.checkHolders(nowNs);
      lease.transitionTo(State.RECOVERING);
    } else if (state == State.RECOVERING && isSuspensionDue(nowNs)) {
      setEntriesSuspended(true);
      leaveLeaseLimits();
    }
    if (isClosed || migration != null) {
      manager.requestLinkScan();
    }
    if (state == State.UNLEASED || state == State.IDLE || cache.isIdle) {
      flushReplies();
    }
    if (state == State.AWAITING_LEASE
        && !isClosed
        && nowNs - lastSampleNs >= manager.settings.clockIntervalNs()) {
      sendClockSample(); // R9: a grantor sends no lease to a silent holder.
    }
    if (!isRenewed()) {
      return;
    }
    if (idleTimer.pollTimeout(lease.deadlines.pollUsed(), nowNs) && tryEndLease()) {
      return;
    }
    if (nowNs - lastSampleNs >= getSampleIntervalNs()) {
      sendClockSample();
      flushReplies();
    }
    // A grantor with a longer lease renews less often.
    closeIfSilent(nowNs, Math.max(manager.retentionNs, lease.getDurationNs()));
  }

  /** R19: a link on which nothing depends needs no lease. */
  private boolean tryEndLease() {
    if (lease.getState() != State.CURRENT
        || !cache.migrations.isEmpty()
        || entriesByGrantId.values().intStream().anyMatch(holder::hasDependents)) {
      return false;
    }
    lease.transitionTo(State.UNLEASED);
    send(new Frame.EndLease());
    hasSuspendedEntries = false;
    // The link may gain dependents again meanwhile, so its guards revoke theirs.
    long[] grantIds = entriesByGrantId.keySet().toLongArray();
    scheduleRevocation(grantIds, RevocationTask.Mode.RELEASE);
    return true;
  }

  void endIdleLease() {
    if (lease.getState() == State.CURRENT && migration == null && !hasSuspendedEntries) {
      lease.transitionTo(State.IDLE);
      send(new Frame.EndLease());
    }
  }

  void restartLease(long nowNs) {
    if (lease.getState() == State.IDLE) {
      lease.transitionTo(State.CURRENT);
      resetSilence(nowNs);
      sendClockSample();
    }
  }

  private void sendClockSample() {
    lastSampleNs = manager.clock.getMonotonicNs();
    manager.clockFrameCount++;
    send(new Frame.ClockSample(lastSampleNs));
  }

  void enqueueAck(long grantId, int resultCount) {
    if (!isClosed) {
      if (pendingAcks.isEmpty()) {
        manager.runBeforeFlush(this::flushReplies);
      }
      pendingAcks.add(grantId);
      pendingResultCounts.add(Math.max(0, resultCount));
    }
  }

  /** No write waits for a release, so it travels with the next acknowledgement or clock sample. */
  void enqueueRelease(long grantId) {
    if (!isClosed) {
      pendingReleases.add(grantId);
      if (pendingReleases.size() == (cache.isDraining || isGoingAway ? 1 : RELEASE_BATCH_SIZE)) {
        manager.runBeforeFlush(this::flushReplies);
      }
    }
  }

  void flushReplies() {
    sendBatch(pendingAcks, grantIds -> new Frame.Ack(grantIds, pendingResultCounts.toIntArray()));
    pendingResultCounts.clear();
    pendingResultCounts.trim(RETAINED_BATCH_CAPACITY);
    sendBatch(pendingReleases, Frame.Release::new);
  }
}
