package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.table.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The grantor's end of a link: it sends invalidations, suspensions and leases (R2, R5, R20). */
public final class GrantorLink extends ProtocolLink {
  private static final int SHORT_LEASE_GAIN_DIVISOR = 4;

  /** The last lease limits sent, on the grantor's clock, and the heights of all saved responses. */
  final Deadlines sentLimits = new Deadlines();

  final HolderMonitor monitor = new HolderMonitor(this);
  final LinkFences fences = new LinkFences(this);

  int grantCount;

  /** The id that the holder gave this link, or null before its first frame (R18). */
  @Nullable Long holderLinkId;

  /** Whether an origin has committed {@link #holderLinkId} (R10). */
  boolean isRegistered;

  /** Whether a read has relied on the registration since the last {@link #tick}. */
  boolean hasNewRead;

  private final LongArrayList pendingInvalidations = new LongArrayList();
  private final LongArrayList pendingSuspensions = new LongArrayList();
  private final LongArrayList pendingResumptions = new LongArrayList();
  private List<Revocation> pendingRevocations = new ArrayList<>();

  /** The id under which this link is in the process's exit record, if it is (R24). */
  private @Nullable Long recordedLinkId;

  private boolean isRetired;
  private boolean isLeased;
  private boolean hasHadSuspendedGrant;

  /** Whether the holder has stopped answering, so that it gets neither leases nor grants (R9). */
  private boolean isSilent;

  private long lastReadNs;
  private boolean wasUnregisteredWhileIdle;

  /** The samples after the one that asked for the lease. */
  private long sampleCount;

  private long sampleTimestampNs;
  private long sampleReceivedNs;
  private long lastLeaseNs;
  private int sentOutageDistance = Frame.ShardOutage.NONE;

  GrantorLink(Manager manager, FrameSink sink, String peerName) {
    super(manager, sink, peerName);
  }

  /** Call it as soon as {@code request} has arrived. */
  public void receiveClockSample(Frame.Request request) {
    if (request.clockSample() != null) {
      receive(request.clockSample());
    }
  }

  boolean isLeased() {
    return isLeased && !isClosed && !isSilent;
  }

  /**
   * Answers {@code request}. If it asks for a save and {@code outcome} is a result that is still
   * valid, this adds a grant and enqueues the response in one step (R1).
   */
  public void respond(Frame.Request request, Outcome outcome) {
    manager.runStep(() -> sendResponse(request, outcome));
  }

  private void sendResponse(Frame.Request request, Outcome outcome) {
    UnsavedReason reason;
    if (!(outcome instanceof CachedResponse result)) {
      reason = ((Outcome.Unsaved) outcome).reason();
    } else if (request.kind() != RequestKind.READ || !isLeased()) {
      reason = UnsavedReason.NOT_REQUESTED;
    } else if (!(result.isActive() || canGrantSuspended(result)) || monitor.isOutlier()) {
      reason = result.isValid() ? UnsavedReason.LEASE_BEHIND : UnsavedReason.INVALIDATED;
    } else if (!manager.budget.hasDependencyCapacity(
        (1L + result.guards.length) * GrantTable.RECORD_BYTES)) {
      reason = UnsavedReason.OUT_OF_BUDGET;
    } else {
      sendSavedResponse(request.requestId(), result);
      return;
    }
    if (outcome instanceof CachedResponse result) {
      reason = reason.applyExpiry(result.expiry, manager.clock);
    }
    send(new Frame.UnsavedResponse(request.requestId(), outcome.status(), outcome.body(), reason));
  }

  /** R26: the holder must have no secondary deadline that an exit has cancelled here (R24). */
  private boolean canGrantSuspended(CachedResponse result) {
    return result.isValid()
        && supportsVersion(ClusterVersion.V3)
        && IntStream.rangeClosed(0, result.height)
            .allMatch(
                height ->
                    sentLimits.getSecondaryNs(height)
                        <= manager.leaseLimits.getSecondaryNs(height));
  }

  private boolean recordSuspension(CachedResponse result) {
    boolean isSuspended = manager.grantor.results.isSuspended(result.slot);
    hasHadSuspendedGrant |= isSuspended;
    return isSuspended;
  }

  /** R24: returns whether the holder may serve a suspended grant of {@code height}. */
  boolean hasSecondaryLease(int height, long nowNs) {
    return hasHadSuspendedGrant && sentLimits.getSecondaryNs(height) >= nowNs;
  }

  long addGrant(int result, int height) {
    int grant = allocateGrant(height);
    manager.grantor.attachGrant(grant, result);
    return manager.grantor.grants.getId(grant);
  }

  /** Returns a grant that has no result yet. The lease of its height precedes it on the link. */
  int allocateGrant(int height) {
    addToExitRecord();
    if (!sentLimits.hasHeight(height)) {
      sentLimits.addHeight(height);
      sendLease(manager.clock.getMonotonicNs());
    }
    return manager.grantor.allocateGrant(this);
  }

  /** R24: call it before the first grant is sent. */
  void addToExitRecord() {
    if (recordedLinkId == null && exits.witness != null) {
      // No holder confirms an id that it has not given.
      recordedLinkId = holderLinkId == null ? Long.MIN_VALUE + id : holderLinkId;
      exits.witness.registry.addCallerLink(recordedLinkId);
    }
  }

  void removeFromExitRecord() {
    if (recordedLinkId != null && exits.witness != null) {
      exits.witness.registry.removeCallerLink(recordedLinkId);
    }
  }

  /** R15: returns the id of this link's grant of {@code guard}, and sends it if it is new. */
  private long grantGuard(CachedResponse guard) {
    int grant = manager.grantor.findGrant(guard.slot, this);
    if (grant != RecordTable.NONE) {
      return manager.grantor.grants.getId(grant);
    }
    long grantId = addGrant(guard.slot, guard.height);
    send(new Frame.Guard(grantId, guard.height, recordSuspension(guard)));
    return grantId;
  }

  private void sendSavedResponse(long requestId, CachedResponse result) {
    long[] guardIds =
        result.guards.length == 0 ? AggregateGrants.NO_IDS : new long[result.guards.length];
    for (int index = 0; index < guardIds.length; index++) {
      guardIds[index] = grantGuard(result.guards[index]);
    }
    long grantId = addGrant(result.slot, result.height);
    Expiry expiry =
        result.expiry == null
            ? null
            : new Expiry(result.expiry.epochMs(), toHolderClock(result.expiry.monotonicNs()));
    send(
        new Frame.SavedResponse(
            requestId,
            result.status(),
            result.body(),
            grantId,
            result.height,
            expiry,
            guardIds,
            result.getRunCount(),
            Frame.Response.UNKNOWN_SERVICE_TIME,
            recordSuspension(result)));
  }

  @Override
  void handleControlFrame(Frame frame, long nowNs) {
    switch (frame) {
      case Frame.Ack ack -> manager.grantor.handleAck(this, ack);
      case Frame.Release release -> manager.grantor.removeGrants(this, release.grantIds());
      case Frame.Keep keep -> manager.grantor.awaitedResults.handleKeep(this, keep.grantId());
      case Frame.ClockSample sample -> handleClockSample(sample.timestampNs(), nowNs);
      case Frame.Identify identify when holderLinkId == null -> holderLinkId = identify.linkId();
      case Frame.HolderPong pong -> {
        monitor.handlePong(pong, nowNs);
        renewLeaseIfDue(nowNs);
      }
      case Frame.EndLease _ -> {
        isLeased = false;
        reportShardOutage();
      }
      case Frame.Retire retire -> manager.grantor.retireLinks(retire.linkIds());
      case Frame.Witness announcement -> peerWitness = announcement;
      case Frame.Zone zone -> monitor.setZone(zone.name());
      case Frame.FenceAck ack -> fences.handleAck(ack);
      case Frame.ExitQuery query when exits.witness != null ->
          exits.witness.handleQuery(this, query.processId());
      case Frame.SuspensionDone confirmation when exits.witness != null ->
          exits.witness.handleConfirmation(confirmation);
      default -> rejectFrame(frame);
    }
    if (isSilent && !monitor.isUnreachable(nowNs)) {
      manager.registerLink(this, this::endSilence);
    }
  }

  private void endSilence() {
    isSilent = false;
    if (isLeased) {
      manager.onLeaseRequested();
      manager.requestLeaseRenewal();
      renewLeaseIfDue(manager.clock.getMonotonicNs()); // Reads at the holder may be waiting.
    }
  }

  /**
   * R7: a closed connection is not an acknowledgement, so the grants stay until they lapse, or
   * until the holder's witness releases them (R24).
   */
  @Override
  void handleClose() {
    pendingInvalidations.clear();
    pendingRevocations.clear();
    pendingSuspensions.clear();
    pendingResumptions.clear();
    if (isLeased) {
      monitor.recordZoneDelay(manager.clock.getMonotonicNs());
    }
    if (peerWitness != null && mayBeServed(manager.clock.getMonotonicNs())) {
      var _ = exits.sendQuery(peerWitness, this::handleExit);
    }
  }

  private void handleExit(Frame.ExitNotice notice) {
    if (notice.isReleased()) {
      retire();
    }
  }

  /** Returns whether anything derived from this link's grants may be servable. */
  boolean mayBeServed(long nowNs) {
    return grantCount > 0 && !isRetired && !haveLimitsPassed(nowNs);
  }

  void sendFence(Frame.Fence fence) {
    if (supportsVersion(ClusterVersion.V2)) {
      sendBatches(); // A fence covers only the frames that precede it.
      sentLimits.cancelSecondary(fence.height());
      send(fence);
    }
  }

  /** Every sample gives a safe conversion, so keep the one that gives the latest deadlines. */
  private void handleClockSample(long timestampNs, long nowNs) {
    sampleCount = isLeased ? sampleCount + 1 : 0;
    long gainNs = isLeased ? timestampNs - toHolderClock(nowNs) : Long.MAX_VALUE;
    if (gainNs > 0) {
      sampleTimestampNs = timestampNs;
      sampleReceivedNs = nowNs;
    }
    if (!isLeased) {
      isLeased = true;
      isSilent |= wasUnregisteredWhileIdle && !isRegistered; // No lease before the registration.
      manager.onLeaseRequested();
    }
    // The second sample corrects the first, which may have waited for a connection or an election.
    if (gainNs > manager.settings.leaseIntervalNs() / (sampleCount == 1 ? 128 : 8)) {
      sendLease(nowNs);
    }
  }

  /** Returns a time that the holder's clock reaches no later than ours reaches {@code timeNs}. */
  private long toHolderClock(long timeNs) {
    if (timeNs == Deadlines.EXPIRED) {
      return timeNs;
    }
    double rate = 1 - manager.settings.maxClockDrift();
    return sampleTimestampNs + (long) Math.floor((double) (timeNs - sampleReceivedNs) * rate);
  }

  void enqueueInvalidation(long grantId, Revocation revocation) {
    monitor.watchGrant(grantId);
    if (!isClosed) {
      pendingRevocations.add(revocation);
    }
    enqueueGrantId(pendingInvalidations, grantId);
  }

  void enqueueSuspension(long grantId, boolean isSuspended) {
    hasHadSuspendedGrant = true;
    if (isSuspended && !pendingResumptions.isEmpty()) {
      sendBatches(); // A suspension must not pass an earlier resumption.
    }
    enqueueGrantId(isSuspended ? pendingSuspensions : pendingResumptions, grantId);
  }

  private void enqueueGrantId(LongArrayList batch, long grantId) {
    fences.recordChange();
    if (!isClosed) {
      if (batch.isEmpty()) {
        manager.runBeforeFlush(this::flushBatches);
      }
      batch.add(grantId);
    }
  }

  boolean isSilent() {
    return isSilent && !isClosed;
  }

  boolean isSilentAndLapsed() {
    return isSilent && haveLimitsPassed(manager.grantor.lastTickNs);
  }

  private void flushBatches() {
    if (isSilentAndLapsed()) {
      manager.grantor.timedOutGrantCount += pendingInvalidations.size(); // R7, without a scan.
      manager.grantor.removeGrants(this, pendingInvalidations.toLongArray());
    }
    sendBatches();
  }

  private void sendBatches() {
    sendBatch(pendingInvalidations, this::createInvalidation);
    sendBatch(pendingSuspensions, Frame.Suspend::new);
    sendBatch(pendingResumptions, Frame.Resume::new);
  }

  private Frame createInvalidation(long[] grantIds) {
    var frame = new Frame.Invalidate(grantIds, pendingRevocations);
    pendingRevocations = new ArrayList<>();
    return frame;
  }

  void tick(long nowNs) {
    monitor.tick(nowNs);
    unregisterIfIdle(nowNs);
    if (isLeased
        && !isClosed
        && (getSilenceNs(nowNs) > manager.settings.getSilenceTimeoutNs()
            || monitor.isUnreachable(nowNs))) {
      isSilent = true;
      if (isRegistered && haveLimitsPassed(nowNs)) {
        manager.unregisterLink(this);
      }
      closeIfSilent(nowNs, manager.retentionNs);
    }
  }

  /** R10: the holder of an idle link would not notice a new leader, and so would not retire it. */
  private void unregisterIfIdle(long nowNs) {
    if (hasNewRead) {
      hasNewRead = false;
      lastReadNs = nowNs;
    }
    boolean isIdle = !isLeased && nowNs - lastReadNs > manager.settings.leaseDurationNs();
    if (isIdle && haveLimitsPassed(nowNs) && isRegistered) {
      wasUnregisteredWhileIdle = true;
      manager.unregisterLink(this);
    }
  }

  /**
   * R13: renews when the round of one of the link's heights has changed, or when overdue. It also
   * renews when that would double the holder's remaining lease, because the rounds of a shorter
   * lease downstream do not show in a minimum with those of a longer one. Near a lapse a smaller
   * gain suffices, or each level would halve what remains.
   */
  void renewLeaseIfDue(long nowNs) {
    if (!isLeased() || monitor.isPingOverdue(nowNs)) {
      return;
    }
    reportShardOutage();
    boolean isDue = nowNs - lastLeaseNs >= manager.settings.getRenewalTimeoutNs();
    // A link without grants follows height 0, so that it becomes current as soon as possible.
    for (int mask = Math.max(1, sentLimits.heightMask); mask != 0 && !isDue; mask &= mask - 1) {
      int height = Integer.numberOfTrailingZeros(mask);
      isDue =
          manager.leaseLimits.rounds[height] != sentLimits.rounds[height]
              || isWorthRenewal(sentLimits.getNs(height), manager.leaseLimits.getNs(height), nowNs)
              || (hasHadSuspendedGrant
                  && supportsVersion(ClusterVersion.V3)
                  && isWorthRenewal(
                      sentLimits.getSecondaryNs(height),
                      manager.leaseLimits.getSecondaryNs(height),
                      nowNs));
    }
    if (isDue) {
      sendLease(nowNs);
    }
  }

  private boolean isWorthRenewal(long sentLimitNs, long leaseLimitNs, long nowNs) {
    long remainingNs = Math.max(sentLimitNs, nowNs) - nowNs;
    long minGainNs =
        remainingNs < manager.settings.getRenewalTimeoutNs()
            ? remainingNs / SHORT_LEASE_GAIN_DIVISOR
            : remainingNs;
    return leaseLimitNs > nowNs + remainingNs + minGainNs;
  }

  /** R23: an announcement ends with the lease, because a link without one gets no updates. */
  private void reportShardOutage() {
    int distance = isLeased ? manager.getShardOutageDistance() : Frame.ShardOutage.NONE;
    if (distance != sentOutageDistance && supportsVersion(ClusterVersion.V2)) {
      sentOutageDistance = distance;
      sendBatches(); // R23: reads stop waiting at this frame, so the resumptions precede it.
      send(new Frame.ShardOutage(distance));
    }
  }

  private void sendLease(long nowNs) {
    if (isSilent) {
      return;
    }
    announceWitness();
    announceZone();
    // A lease covers only what was neither invalidated nor suspended before it.
    sendBatches();
    int heightMask = sentLimits.heightMask | 1;
    long[] deadlinesNs = new long[Integer.bitCount(heightMask)];
    long[] rounds = new long[deadlinesNs.length];
    long[] secondaryDeadlinesNs =
        manager instanceof CacheManager && supportsVersion(ClusterVersion.V3)
            ? new long[deadlinesNs.length]
            : null;
    for (int mask = heightMask, index = 0; mask != 0; mask &= mask - 1, index++) {
      int height = Integer.numberOfTrailingZeros(mask);
      long leaseLimitNs = manager.leaseLimits.getNs(height);
      rounds[index] = manager.leaseLimits.rounds[height];
      deadlinesNs[index] = toHolderClock(leaseLimitNs);
      sentLimits.raise(height, leaseLimitNs, rounds[index]);
      if (secondaryDeadlinesNs != null) {
        long secondaryLimitNs = manager.leaseLimits.getSecondaryNs(height);
        secondaryDeadlinesNs[index] = toHolderClock(secondaryLimitNs);
        sentLimits.raiseSecondary(height, secondaryLimitNs);
      }
    }
    lastLeaseNs = nowNs;
    manager.leaseFrameCount++;
    send(
        new Frame.Lease(
            supportsVersion(ClusterVersion.V2)
                ? manager.settings.leaseDurationNs()
                : manager.settings.getVersion1DurationNs(),
            heightMask,
            deadlinesNs,
            rounds,
            manager.getPosition(),
            secondaryDeadlinesNs));
  }

  /** Returns whether the holder has gone or is silent, and may still rely on a lease. */
  boolean isLapsing() {
    return isClosed || (isSilent && isRegistered);
  }

  void retire() {
    close("the holder has retired it");
    isRetired = true;
  }

  /**
   * Returns whether the link is retired, or closed with every lease limit that it sent in the past.
   */
  boolean hasLapsed(long nowNs) {
    return isRetired || (isClosed && haveLimitsPassed(nowNs));
  }

  private boolean haveLimitsPassed(long nowNs) {
    return nowNs > sentLimits.getNs(0); // No lease limit is later than the one at height 0.
  }
}
