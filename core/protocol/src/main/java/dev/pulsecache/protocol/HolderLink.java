package dev.pulsecache.protocol;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The holder's end of a link: it installs entries, tracks the lease and acknowledges. */
public final class HolderLink extends ProtocolLink {
  private static final int RELEASE_BATCH_SIZE = 256;

  /** The lease states of R9, in the order of their transitions. LATE may return to CURRENT. */
  private enum State {
    /** No read has asked for a save. */
    UNLEASED,
    AWAITING_LEASE,
    CURRENT,
    /** No longer current, but it limits the lease limits until its dependents are revoked. */
    REVOKING,
    LATE
  }

  final Deadlines deadlines = new Deadlines();
  final Long2IntOpenHashMap entriesByGrantId = new Long2IntOpenHashMap();

  private final Holder holder;
  private final EarlyCutoff earlyCutoff;
  private final LongArrayList pendingAcks = new LongArrayList();
  private final LongArrayList pendingReleases = new LongArrayList();
  private State state = State.UNLEASED;
  private long grantorLeaseDurationNs;
  private long lastSampleNs;

  HolderLink(CacheManager manager, FrameSink sink, String peerName) {
    super(manager, sink, peerName);
    this.holder = manager.holder;
    this.earlyCutoff = manager.earlyCutoff;
    entriesByGrantId.defaultReturnValue(RecordTable.NONE);
  }

  /**
   * Returns the kind with which to send a read that should be saved. Call it just before sending:
   * the first call asks the grantor for a lease.
   */
  public RequestKind prepareRead() {
    requestLease();
    return manager.isDraining || state == State.REVOKING || state == State.LATE
        ? RequestKind.READ_UNSAVED
        : RequestKind.READ;
  }

  /** Starts the lease exchange, which also drives {@link #isLate}. Idempotent. */
  public void requestLease() {
    if (state == State.UNLEASED) {
      state = State.AWAITING_LEASE;
      manager.runStep(this::sendClockSample);
    }
  }

  /** Returns whether the grantor's lease is overdue, so that calls should prefer another peer. */
  public boolean isLate() {
    return switch (state) {
      case UNLEASED, CURRENT -> false;
      case AWAITING_LEASE ->
          manager.clock.getMonotonicNs() - lastSampleNs > manager.settings.linkTimeoutNs();
      case REVOKING, LATE -> true;
    };
  }

  /** Handles the response to the read {@code key}, and installs an entry if it is saved. */
  public Outcome install(CallKey key, Frame.Response response) {
    return manager.callStep(() -> tryInstall(key, response));
  }

  private Outcome tryInstall(CallKey key, Frame.Response response) {
    UnsavedReason reason;
    if (!(response instanceof Frame.SavedResponse saved)) {
      reason = ((Frame.UnsavedResponse) response).reason();
    } else if (saved.height() < 0
        || saved.height() > Deadlines.MAX_HEIGHT
        || saved.guardIds().length > Guards.MAX_PER_RESULT
        || !saved.status().isCacheable()
        || entriesByGrantId.containsKey(saved.grantId())) {
      rejectFrame(saved);
      reason = UnsavedReason.ERROR;
    } else if (isClosed || manager.isDraining) {
      reason = UnsavedReason.DISABLED;
    } else if (!manager.tryReserve(ResponseTable.getRecordBytes(key), saved.body().length)) {
      reason = UnsavedReason.OUT_OF_BUDGET;
    } else {
      CachedResponse[] guards = findGuards(saved.guardIds());
      if (guards != null) {
        deadlines.addHeight(saved.height());
        return holder.addEntry(this, key, saved, guards);
      }
      reason = UnsavedReason.INVALIDATED;
    }
    discard(response);
    return new Outcome.Unsaved(response.status(), response.body(), reason);
  }

  /** Returns the entries of {@code guardIds}, or null if one has been removed. */
  private CachedResponse @Nullable [] findGuards(long[] guardIds) {
    CachedResponse[] guards =
        guardIds.length == 0 ? Guards.NONE : new CachedResponse[guardIds.length];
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
    install(
        holder.guards.createKey(),
        new Frame.SavedResponse(
            0,
            Status.OK,
            CachedResponse.NO_BYTES,
            guard.grantId(),
            guard.height(),
            null,
            Guards.NO_IDS));
  }

  /** Handles a response that no caller awaits. Every response is installed or discarded (R12). */
  public void discard(Frame.Response response) {
    if (response instanceof Frame.SavedResponse saved) {
      manager.runStep(() -> enqueueRelease(saved.grantId()));
    }
  }

  boolean isCurrent() {
    return state == State.CURRENT;
  }

  /** Unlike {@link #isLate}, false for a peer that never sent a lease, such as a store follower. */
  boolean isRenewalOverdue() {
    return state == State.REVOKING || state == State.LATE;
  }

  boolean limitsLeaseLimits() {
    return state == State.CURRENT || state == State.REVOKING;
  }

  @Override
  void handleControlFrame(Frame frame, long nowNs) {
    switch (frame) {
      case Frame.Invalidate invalidate ->
          scheduleRevocation(invalidate.grantIds(), RevocationTask.Mode.INVALIDATE);
      case Frame.Guard guard -> installGuard(guard);
      case Frame.Probe probe -> earlyCutoff.handleProbe(this, probe);
      case Frame.Lease lease when isWellFormed(lease) ->
          // R5: a lease takes effect only after the invalidations that precede it.
          manager.work.runAfterEarlierTasks(() -> applyLease(lease));
      default -> rejectFrame(frame);
    }
  }

  private static boolean isWellFormed(Frame.Lease lease) {
    return (lease.heightMask() >>> Deadlines.HEIGHT_COUNT) == 0
        && lease.leaseDurationNs() > 0
        && lease.deadlinesNs().length == Integer.bitCount(lease.heightMask())
        && lease.rounds().length == lease.deadlinesNs().length;
  }

  private void applyLease(Frame.Lease lease) {
    if (isClosed) {
      return;
    }
    grantorLeaseDurationNs = lease.leaseDurationNs();
    for (int mask = lease.heightMask(), index = 0; mask != 0; mask &= mask - 1, index++) {
      int height = Integer.numberOfTrailingZeros(mask);
      deadlines.raise(height, lease.deadlinesNs()[index], lease.rounds()[index]);
    }
    if (!limitsLeaseLimits()) {
      state = isLeaseOnTime(manager.clock.getMonotonicNs()) ? State.CURRENT : State.LATE;
      // The previous sample may have waited for the connection, which shortens every deadline.
      sendClockSample();
    }
    manager.requestLeaseRenewal();
  }

  /** R9. The timeout scales with the grantor's lease, whose renewals may be less frequent. */
  private boolean isLeaseOnTime(long nowNs) {
    LeaseSettings settings = manager.settings;
    double requiredShare = 1 - (double) settings.linkTimeoutNs() / settings.leaseDurationNs();
    return deadlines.getNs(0) >= nowNs + (long) (grantorLeaseDurationNs * requiredShare);
  }

  @Override
  void handleClose() {
    pendingAcks.clear();
    pendingReleases.clear();
    revokeDependents(RevocationTask.Mode.RELEASE);
  }

  /** R9: revokes what depends on this link, and only then leaves it out of the lease limits. */
  private void revokeDependents(RevocationTask.Mode mode) {
    scheduleRevocation(entriesByGrantId.keySet().toLongArray(), mode);
    if (state == State.CURRENT) {
      state = State.REVOKING;
      manager.work.runAfterEarlierTasks(
          () -> {
            state = State.LATE;
            manager.requestLeaseRenewal();
          });
    }
  }

  void scheduleRevocation(long[] grantIds, RevocationTask.Mode mode) {
    manager.work.add(new RevocationTask(holder, this, grantIds, mode));
  }

  void tick(long nowNs) {
    if (isClosed || state == State.UNLEASED || state == State.AWAITING_LEASE) {
      return;
    }
    if (state == State.CURRENT && !isLeaseOnTime(nowNs)) {
      manager.linkTimeoutCount++;
      revokeDependents(RevocationTask.Mode.RETAIN);
    }
    long intervalNs = Math.min(manager.settings.clockIntervalNs(), grantorLeaseDurationNs / 2);
    if (nowNs - lastSampleNs >= intervalNs) {
      sendClockSample();
      flushReplies();
    }
    // A grantor with a longer lease renews less often.
    closeIfSilent(nowNs, Math.max(manager.settings.getSilenceTimeoutNs(), grantorLeaseDurationNs));
  }

  private void sendClockSample() {
    lastSampleNs = manager.clock.getMonotonicNs();
    manager.clockFrameCount++;
    send(new Frame.ClockSample(lastSampleNs));
  }

  void enqueueAck(long grantId) {
    if (!isClosed) {
      if (pendingAcks.isEmpty()) {
        manager.runBeforeFlush(this::flushReplies);
      }
      pendingAcks.add(grantId);
    }
  }

  /** No write waits for a release, so it travels with the next acknowledgement or clock sample. */
  void enqueueRelease(long grantId) {
    if (!isClosed) {
      pendingReleases.add(grantId);
      if (pendingReleases.size() == (manager.isDraining ? 1 : RELEASE_BATCH_SIZE)) {
        manager.runBeforeFlush(this::flushReplies);
      }
    }
  }

  void flushReplies() {
    sendBatch(pendingAcks, Frame.Ack::new);
    sendBatch(pendingReleases, Frame.Release::new);
  }
}
