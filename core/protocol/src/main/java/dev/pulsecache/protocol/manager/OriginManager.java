package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.CallRecord.NO_BYTES;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.origin.HotKey;
import dev.pulsecache.protocol.origin.HotKeyTable;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.protocol.origin.OriginLog;
import dev.pulsecache.protocol.origin.OriginRead;
import dev.pulsecache.protocol.origin.RangeIndex;
import dev.pulsecache.protocol.origin.RangeRead;
import dev.pulsecache.protocol.origin.UnloggedBarriers;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The manager at a store shard's leader, for one term (R4, R10). Its results are keys and scanned
 * ranges; the store holds their values. See {@link Manager} for the threading contract.
 */
public final class OriginManager extends Manager {
  private static final String KEY = "key";
  private static final int RECLAIMED_KEYS_PER_STEP = 4;
  private static final int RECLAIMED_RESULTS_PER_TICK = 512;

  private static final Outcome NOT_LEADER =
      new Outcome.Unsaved(Status.NOT_LEADER, NO_BYTES, UnsavedReason.ERROR);

  final BlockedKeys blockedKeys = new BlockedKeys();

  final ReclaimedGrants reclaimedGrants;

  private final OriginLog log;
  private final LinkRegistry registry;

  /** The ranges of the results that are not freed. */
  private final RangeIndex scannedRanges = new RangeIndex();

  private final HotKeyTable hotKeys = new HotKeyTable();

  /** The results for which a barrier waits, so that their fan-out counts for its key. */
  private final Int2ObjectMap<byte[]> writtenKeysByResult = new Int2ObjectOpenHashMap<>();

  /** See {@link #beginRevocation}. */
  private @Nullable Predicate<byte[]> revokedKeys;

  private UnloggedBarriers unloggedBarriers = UnloggedBarriers.NONE;
  private boolean isStarted;
  private boolean isClosed;
  private long lastCheckNs;
  private long lastCheckRound;
  private @Nullable Runnable onHandedOver;

  /** Starts a term. Call it after an entry of that term has been applied. */
  public OriginManager(Clock clock, LeaseSettings settings, MemoryLimits limits, OriginLog log) {
    super(clock, settings, limits);
    this.log = log;
    this.registry = new LinkRegistry(this, log);
    this.reclaimedGrants = new ReclaimedGrants(this);
    registry.commitRecord(this::startServing);
  }

  /** Call it before the term serves a read. */
  public void setUnloggedBarriers(UnloggedBarriers barriers) {
    unloggedBarriers = barriers;
  }

  private void startServing() {
    isStarted = true;
    checkLeadership();
  }

  private void checkLeadership() {
    long checkStartNs = clock.getMonotonicNs();
    long round = getLocalRound();
    lastCheckNs = checkStartNs;
    lastCheckRound = round;
    log.checkLeadership(
        () -> {
          leaseLimits.raise(0, checkStartNs + settings.leaseDurationNs(), round);
          requestLeaseRenewal();
        });
  }

  /**
   * Returns whether no other leader can have committed a write. A value that was read from the
   * applied state before this call, with no proposal on its key outstanding, is then current.
   */
  public boolean canServeReads() {
    return !isClosed && !hasFailed() && clock.getMonotonicNs() < leaseLimits.getNs(0);
  }

  /** Returns false while a holder may serve values of another {@code OriginRecord#valueVersion}. */
  public boolean isValueVersionLogged() {
    return registry.isValueVersionLogged();
  }

  /** Runs {@code action} once {@link #isValueVersionLogged} holds. */
  public void runWhenValueVersionLogged(Runnable action) {
    registry.runWhenValueVersionLogged(action);
  }

  /**
   * Runs {@code action} once a {@link #read} on {@code link} need not wait for the link's
   * registration. A caller that paces its reads passes them through here first.
   */
  public void runWhenRegistered(GrantorLink link, Runnable action) {
    if (link.isRegistered || !canServeReads()) {
      action.run();
    } else {
      runStep(() -> registry.runWhenRegistered(link, action));
    }
  }

  /**
   * Answers a read of {@code key} once the earlier proposals on it have an outcome. Without a
   * leader lease it answers {@link Status#NOT_LEADER} with an empty body. Only {@link
   * RequestKind#READ} causes bookkeeping.
   */
  public void read(GrantorLink link, Frame.Request request, byte[] key, OriginRead source) {
    startRead(link, request, source, () -> blockedKeys.find(key), () -> toResultKey(key));
  }

  /** Like {@link #read}, for a scan. Its result covers only the range that it has read. */
  public void readRange(GrantorLink link, Frame.Request request, RangeRead source) {
    startRead(
        link,
        request,
        source,
        () -> blockedKeys.find(source.getRequestedRange()),
        () -> source.getReadRange().toResultKey());
  }

  private void startRead(
      GrantorLink link,
      Frame.Request request,
      OriginRead source,
      Supplier<List<WriteBarrier>> barriers,
      Supplier<CallKey> resultKey) {
    Runnable answer =
        () -> {
          Outcome outcome = evaluate(request.kind(), source, resultKey);
          if (outcome.status() == Status.NOT_LEADER || !source.tryDeferAnswer()) {
            link.respond(request, outcome);
          }
        };
    runStep(
        () -> {
          if (canServeReads()) {
            registry.runWhenRegistered(
                link, () -> runAfterProposals(barriers.get(), source, answer));
          } else {
            link.respond(request, NOT_LEADER);
          }
        });
  }

  private void runAfterProposals(List<WriteBarrier> barriers, OriginRead source, Runnable answer) {
    List<WriteBarrier> proposed = new ArrayList<>(0);
    for (WriteBarrier barrier : barriers) {
      if (barrier.state == WriteBarrier.State.PROPOSED) {
        proposed.add(barrier);
      }
    }
    if (proposed.isEmpty()) {
      answer.run();
    } else {
      WriteBarrier.runWhenReleased(
          proposed.iterator(), () -> source.scheduleAnswer(() -> runStep(answer)));
    }
  }

  private Outcome evaluate(RequestKind kind, OriginRead source, Supplier<CallKey> resultKey) {
    if (!canServeReads()) {
      return NOT_LEADER;
    }
    byte[] body = source.readBody();
    Status status = source.getStatus();
    if (!status.isCacheable()) {
      return new Outcome.Unsaved(status, body, UnsavedReason.ERROR);
    }
    if (source.hasUntrackedInput()) {
      return new Outcome.Unsaved(status, body, UnsavedReason.UNTRACKED_INPUT);
    }
    if (kind != RequestKind.READ) {
      return new Outcome.Unsaved(status, body, UnsavedReason.NOT_REQUESTED);
    }
    CallKey key = resultKey.get();
    return isBlocked(key) || isRevoked(key)
        ? new Outcome.Unsaved(status, body, UnsavedReason.WRITE_IN_PROGRESS)
        : findOrAddResult(key, status, body);
  }

  private boolean isBlocked(CallKey resultKey) {
    KeyRange range = KeyRange.fromResultKey(resultKey);
    return range == null
        ? !blockedKeys.find(resultKey.getArgument()).isEmpty()
            || unloggedBarriers.mayBlockKey(resultKey.getArgument())
        : !blockedKeys.find(range).isEmpty();
  }

  private boolean isRevoked(CallKey resultKey) {
    return revokedKeys != null
        && (KeyRange.fromResultKey(resultKey) != null || revokedKeys.test(resultKey.getArgument()));
  }

  private Outcome findOrAddResult(CallKey key, Status status, byte[] body) {
    CallRecord result = grantor.results.findRecord(key);
    if (result != null && result.isValid()) {
      result.recordHit();
    } else if (result != null && grantor.isRevoking(result.slot)) {
      // A new result would displace this one from the index, where a barrier must find it.
      return new Outcome.Unsaved(status, body, UnsavedReason.INVALIDATED);
    } else if (tryReserve(grantor.getResultBytes(key, 0), 0)) {
      result = grantor.addKey(key);
      KeyRange range = KeyRange.fromResultKey(key);
      if (range != null) {
        scannedRanges.addRange(range);
      }
    } else {
      return new Outcome.Unsaved(status, body, UnsavedReason.OUT_OF_BUDGET);
    }
    return new CachedResponse(
        grantor.results,
        result.slot,
        key,
        status,
        body,
        0,
        null,
        AggregateGrants.NONE,
        0,
        leaseLimits.timesNs);
  }

  /**
   * R17: grants each key of {@code frame} that has not changed since the frame's position.
   *
   * @param isKeyRead tells a read of the key in the call's argument from other calls, such as scans
   */
  public void reclaim(GrantorLink link, Frame.Reclaim frame, Predicate<CallKey> isKeyRead) {
    // The grants and their frame are one step, so that no invalidation can precede the frame.
    runStep(
        () ->
            registry.runWhenRegistered(
                link,
                () ->
                    work.addAction(
                        Math.ceilDiv(frame.calls().size(), RECLAIMED_KEYS_PER_STEP),
                        () -> answerReclaim(link, frame, isKeyRead))));
  }

  private void answerReclaim(GrantorLink link, Frame.Reclaim frame, Predicate<CallKey> isKeyRead) {
    if (link.isClosed) {
      return;
    }
    link.send(
        new Frame.Reclaimed(
            reclaimedGrants.addGrants(
                link, frame.calls(), isKeyRead, key -> isReclaimable(frame.position(), key))));
  }

  private boolean isReclaimable(StorePosition position, byte[] key) {
    return log.getState().isUnchangedSince(position, key)
        && !unloggedBarriers.mayHaveChangedKey(key)
        && isValueVersionLogged()
        && blockedKeys.find(key).isEmpty()
        && (revokedKeys == null || !revokedKeys.test(key));
  }

  static CallKey toResultKey(byte[] key) {
    return new CallKey(KEY, key);
  }

  /**
   * R4 (a) and (b): blocks the saves of {@code keys} and revokes them and the scans that cover
   * them. {@code onReady} runs from {@link #runPendingWork} when nothing derived from them is
   * servable.
   */
  public WriteBarrier beginWrite(List<byte[]> keys, Runnable onReady) {
    return beginWrite(keys, _ -> null, onReady);
  }

  /**
   * Like {@link #beginWrite(List, Runnable)}, but results that the write does not change survive
   * (R14). While this barrier stands, each key must take exactly its next value or stay as it is:
   * no intermediate value may ever be readable, under this leader or a later one.
   *
   * @param nextValues maps an index in {@code keys} to the answer that a read of that key gets
   *     after the write, or to null if that is unknown
   */
  public WriteBarrier beginWrite(
      List<byte[]> keys, IntFunction<@Nullable OriginRead> nextValues, Runnable onReady) {
    var barrier = new WriteBarrier(this, keys, onReady);
    runStep(() -> startBarrier(barrier, nextValues));
    return barrier;
  }

  private void startBarrier(WriteBarrier barrier, IntFunction<@Nullable OriginRead> nextValues) {
    List<byte[]> keys = barrier.keys;
    blockedKeys.add(barrier);
    barrier.addPrecondition(); // The predecessor's leases (R10).
    for (int index = 0; index < keys.size(); index++) {
      byte[] key = keys.get(index);
      reclaimedGrants.attachGrants(key);
      resolveFor(barrier, key, toResultKey(key), nextValues.apply(index));
      hotKeys.recordBarrier(key, grantor.lastTickNs);
    }
    scannedRanges
        .findRanges(keys)
        .forEach(match -> resolveFor(barrier, match.key(), match.range().toResultKey(), null));
    registry.runWhenPredecessorLapsed(barrier::satisfyPrecondition);
  }

  /**
   * R4 for keys that cannot be listed: until {@link #endRevocation}, blocks the saves of the keys
   * that match {@code filter} and of all scans, and revokes them. {@code onRevoked} runs when
   * nothing derived from them is servable, and no earlier leader can serve a read.
   */
  public void beginRevocation(Predicate<byte[]> filter, Runnable onRevoked) {
    revokedKeys = filter;
    revokeResults(this::isRevoked, onRevoked);
  }

  private void revokeResults(Predicate<CallKey> filter, Runnable onRevoked) {
    var barrier = new WriteBarrier(this, List.of(), onRevoked);
    barrier.addPrecondition();
    runStep(
        () ->
            registry.runWhenPredecessorLapsed(
                () -> work.add(new RevocationScan(this, filter, barrier))));
  }

  /**
   * Revokes every result. The caller must refuse the reads that may not get a new one. {@code
   * onRevoked} runs as in {@link #beginRevocation}.
   */
  public void revokeAllResults(Runnable onRevoked) {
    revokeResults(_ -> true, onRevoked);
  }

  public void endRevocation() {
    revokedKeys = null;
  }

  /** Returns the number of invalidations and probes of grants in this term. */
  public long getNotifiedGrantCount() {
    return grantor.invalidatedGrantCount + grantor.awaitedResults.probedGrantCount;
  }

  /** Counts one write of {@code key} for {@link #listHotKeys}, before its barrier. */
  public void recordWrite(byte[] key) {
    hotKeys.recordWrite(key, grantor.lastTickNs);
  }

  /** Returns an estimate of the most written keys, in descending order of rate. */
  public List<HotKey> listHotKeys(int maxCount) {
    return hotKeys.listHotKeys(maxCount, grantor.lastTickNs);
  }

  private void resolveFor(
      WriteBarrier barrier, byte[] writtenKey, CallKey key, @Nullable OriginRead nextValue) {
    CallRecord result = grantor.results.findRecord(key);
    if (result == null) {
      return;
    }
    barrier.addPrecondition();
    writtenKeysByResult.put(result.slot, writtenKey);
    grantor.setRevocation(result.slot, Revocation.ofWrite(writtenKey));
    Runnable onResolved =
        () -> {
          if (result.isAllocated()) {
            recordFanOut(result.slot);
          }
          barrier.satisfyPrecondition();
        };
    if (nextValue == null) {
      grantor.awaitedResults.revoke(result.slot, onResolved);
    } else {
      byte[] body = nextValue.readBody();
      grantor.awaitedResults.probe(result.slot, nextValue.getStatus(), body, onResolved);
    }
  }

  private void recordFanOut(int result) {
    byte[] writtenKey = writtenKeysByResult.remove(result);
    if (writtenKey != null) {
      hotKeys.recordInvalidatedResults(writtenKey, grantor.takeFanOut(result), grantor.lastTickNs);
    }
  }

  @Override
  void onResultFreed(int result) {
    recordFanOut(result);
    KeyRange range = KeyRange.fromResultKey(grantor.results.getRecord(result).getKey());
    if (range != null) {
      scannedRanges.removeRange(range);
    }
  }

  @Override
  void handleTick(long nowNs) {
    if (isClosed) {
      return;
    }
    super.handleTick(nowNs);
    registry.tick(nowNs);
    if (registry.hasPredecessorLapsed()) {
      var _ = reclaimedGrants.attachOldestGrants(RECLAIMED_RESULTS_PER_TICK);
    }
    continueHandover();
    if (isStarted
        && (getLocalRound() != lastCheckRound
            || nowNs - lastCheckNs >= settings.getRenewalTimeoutNs())) {
      checkLeadership();
    }
  }

  /**
   * Prepares a planned transfer of leadership. {@code onReadyToTransfer} runs when every registered
   * link is open, so that the successor need not wait for the lease of a holder that has gone.
   */
  public void beginHandover(Runnable onReadyToTransfer) {
    onHandedOver = onReadyToTransfer;
  }

  private void continueHandover() {
    if (onHandedOver != null
        && registry.hasPredecessorLapsed()
        && registry.isIdle()
        && grantor.links.values().stream().noneMatch(GrantorLink::isLapsing)) {
      runBeforeFlush(onHandedOver);
      onHandedOver = null;
    }
  }

  @Override
  boolean continueWork() {
    reclaimedGrants.updateBudget();
    return false;
  }

  @Override
  StorePosition getPosition() {
    return log.getState().getPosition();
  }

  @Override
  void onLinkRetired(long linkId) {
    registry.retireLink(linkId);
  }

  @Override
  void unregisterLink(GrantorLink link) {
    registry.removeLink(link);
  }

  @Override
  void registerLink(GrantorLink link, Runnable action) {
    registry.runWhenRegistered(link, action);
  }

  /**
   * Ends the term and closes every link, which fails the reads that still wait. Call it before
   * applying any entry of a later term.
   */
  public void close() {
    isClosed = true;
    exitTracker.stopQueries();
    for (GrantorLink link : grantor.links.values()) {
      if (!link.isClosed) {
        link.close("the store replica stopped leading");
      }
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public ManagerStats getStats() {
    return createStats(null);
  }
}
