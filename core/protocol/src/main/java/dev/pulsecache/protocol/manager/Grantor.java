package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.ResultState.DEAD;
import static dev.pulsecache.protocol.manager.ResultState.FREE;
import static dev.pulsecache.protocol.manager.ResultState.REVOKING;
import static dev.pulsecache.protocol.manager.ResultState.SUPERSEDED;
import static dev.pulsecache.protocol.manager.ResultState.VALID;
import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.policy.FailureDomain;
import dev.pulsecache.protocol.table.RecordList;
import dev.pulsecache.protocol.work.TaskSequence;
import dev.pulsecache.protocol.work.WorkQueue;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The results of a manager and their grants. The memory of a freed result is reclaimed later, so
 * that acknowledgements do not wait for that.
 */
final class Grantor implements ResponseTable.Owner {

  /**
   * Lets a healthy holder whose lease has ended acknowledge first, because a timeout costs a scan.
   */
  private static final long MIN_TIMEOUT_NS = 50_000_000;

  // Fields of a result.
  /** The height in the low bits, and above them the endpoint bits of all consumed entries. */
  static final int SUMMARY = 1;

  private static final int FIRST_GRANT = 2;
  static final int FIRST_EDGE = 3;
  static final int FIRST_WAITING_EDGE = 4;
  private static final int BYTE_COUNT = 5;

  /** The results that become unservable with this one, itself included. It affects only cost. */
  private static final int FAN_OUT = 6;

  /** The edge that blocks a suspended result, or the complement of the last one (R25). */
  static final int BLOCKING_EDGE = 7;

  private static final int WIDTH = 8;

  static final int HEIGHT_BIT_COUNT = 5;
  private static final int HEIGHT_MASK = (1 << HEIGHT_BIT_COUNT) - 1;

  private static final int MAX_AWAITED_HOLDER_COUNT = 16;

  final ResponseTable<ResultState> results;
  final GrantTable grants;
  final RecordList grantsByResult;
  final AwaitedResults awaitedResults;
  final FillHistory fillHistory;
  final HolderZones holderZones;

  /** Open links, and closed links that still have grants. */
  final Int2ObjectMap<GrantorLink> links = new Int2ObjectLinkedOpenHashMap<>();

  /** R21: the holders that had a lease at the last scan, which are compared with each other. */
  final List<FailureDomain> holderDomains = new ArrayList<>();

  long revokedResultCount;
  long invalidatedGrantCount;
  long timedOutGrantCount;
  final SequencedMap<String, Long> awaitedGrantCountsByHolder = new LinkedHashMap<>();
  int revokingResultCount;

  private final Manager manager;
  private final IntArrayList deadResults = new IntArrayList();
  private boolean isScanningTimeouts;
  private long nextHolderCheckNs = Long.MIN_VALUE;

  /** A recent time that is not in the future. It spares a clock read per grant. */
  long lastTickNs;

  Grantor(Manager manager) {
    this.manager = manager;
    int overheadBytes =
        manager instanceof CacheManager
            ? ResponseTable.RESULT_OVERHEAD_BYTES
            : ResponseTable.KEY_OVERHEAD_BYTES;
    this.results = new ResponseTable<>(WIDTH, overheadBytes, this, manager, ResultState.values());
    this.grants = new GrantTable(manager);
    this.grantsByResult =
        new RecordList(results, FIRST_GRANT, grants, GrantTable.PREVIOUS, GrantTable.NEXT);
    this.awaitedResults = new AwaitedResults(manager, this);
    this.holderZones = new HolderZones(manager);
    this.fillHistory =
        new FillHistory(
            manager instanceof CacheManager ? manager.budget.limits.dependencyBytes() : 0);
    this.lastTickNs = manager.clock.getMonotonicNs();
  }

  long getResultBytes(CallKey key, int edgeCount) {
    return results.getRecordBytes(key.getArgument()) + (long) edgeCount * EdgeTable.RECORD_BYTES;
  }

  /** Adds a result. The caller has made room for it, and adds its {@code edgeCount} edges next. */
  CachedResponse addResult(
      CallKey key,
      Status status,
      byte[] body,
      int height,
      @Nullable Expiry expiry,
      CachedResponse[] guards,
      int edgeCount,
      int runCount,
      boolean isSuspended) {
    int slot = allocateResult(key, height, edgeCount);
    if (isSuspended) {
      var _ = setSuspended(slot, true);
    }
    results.set(slot, FAN_OUT, runCount == 0 ? 0 : 1); // A guard is no handler's result.
    countAtGuards(guards, 1);
    var result =
        new CachedResponse(
            results,
            slot,
            key,
            status,
            body,
            height,
            expiry,
            guards,
            runCount,
            manager.leaseLimits.timesNs);
    CachedResponse previous = runCount == 0 ? null : results.find(key);
    boolean isDuplicate =
        previous != null
            && (previous.isRenewable(manager.clock) || previous.isServable(manager.clock));
    results.publish(result);
    if (runCount > 0) {
      result.setFillCause(
          previous != null && isDuplicate
              ? previous.getFillCause()
              : fillHistory.recordFill(result, lastTickNs));
    }
    return result;
  }

  /** Adds the result of an origin's key or range. The caller has made room for it. */
  CallRecord addKey(CallKey key) {
    var result = new CallRecord(results, allocateResult(key, 0, 0), key);
    results.publish(result);
    return result;
  }

  private int allocateResult(CallKey key, int height, int edgeCount) {
    int slot = results.allocate();
    results.set(slot, SUMMARY, height);
    results.set(slot, FIRST_GRANT, NONE);
    results.set(slot, FIRST_EDGE, NONE);
    results.set(slot, FIRST_WAITING_EDGE, NONE);
    results.set(slot, BLOCKING_EDGE, NONE);
    results.set(slot, BYTE_COUNT, (int) getResultBytes(key, edgeCount));
    results.set(slot, FAN_OUT, 0);
    results.transitionTo(slot, VALID);
    return slot;
  }

  private int getHeight(int result) {
    return results.get(result, SUMMARY) & HEIGHT_MASK;
  }

  /** Returns a superset of the {@link CallRecord#getEndpointBit} of the result's entries. */
  int getEndpointMask(int result) {
    return results.get(result, SUMMARY) & ~HEIGHT_MASK;
  }

  private void countAtGuards(CachedResponse[] guards, int resultCount) {
    for (CachedResponse guard : guards) {
      if (guard.isValid()) {
        results.add(guard.slot, FAN_OUT, resultCount);
      }
    }
  }

  @Override
  public void onUnpublished(CachedResponse result) {
    if (result.getRunCount() > 0) {
      fillHistory.recordRemoval(result, manager.clock);
    }
  }

  /** Records, for statistics, why {@code result} is about to be revoked or probed. */
  void setRevocation(int result, Revocation revocation) {
    if (isLive(result) && results.getState(result) != SUPERSEDED) {
      results.getRecord(result).revocation = revocation;
    }
  }

  /** Counts {@code edgeCount} edges that a live result has gained since its save (R16). */
  void countAddedEdges(int result, int edgeCount) {
    results.add(result, BYTE_COUNT, edgeCount * EdgeTable.RECORD_BYTES);
  }

  /** Returns a new grant on {@code link}, for {@link #attachGrant}. */
  int allocateGrant(GrantorLink link) {
    int grant = grants.allocate();
    grants.transitionTo(grant, GrantState.VALID);
    grants.set(grant, GrantTable.LINK, link.id);
    grants.set(grant, GrantTable.RESULT, NONE);
    link.grantCount++;
    manager.budget.dependencyBytes += GrantTable.RECORD_BYTES;
    return grant;
  }

  void attachGrant(int grant, int result) {
    grants.set(grant, GrantTable.RESULT, result);
    grantsByResult.addFirst(result, grant);
    if (isRevoking(result)) {
      invalidateGrant(grant, getHeight(result));
    }
  }

  private void invalidateGrant(int grant, int height) {
    GrantorLink link = getLink(grant);
    grants.markInvalidated(
        grant, Math.max(lastTickNs + MIN_TIMEOUT_NS, link.sentLimits.getNs(height)));
    Revocation revocation = results.getRecord(grants.get(grant, GrantTable.RESULT)).revocation;
    link.enqueueInvalidation(grants.getId(grant), revocation);
    invalidatedGrantCount++;
  }

  /** Returns a grant of {@code result} on {@code link}, or {@code NONE}. */
  int findGrant(int result, GrantorLink link) {
    int grant = grantsByResult.getFirst(result);
    while (grant != NONE && grants.get(grant, GrantTable.LINK) != link.id) {
      grant = grantsByResult.getNext(grant);
    }
    return grant;
  }

  GrantorLink getLink(int grant) {
    return links.get(grants.get(grant, GrantTable.LINK));
  }

  /** Returns whether {@code result} has not been revoked. */
  boolean isLive(int result) {
    var state = results.getState(result);
    return state == VALID || state == SUPERSEDED;
  }

  boolean isRevoking(int result) {
    return results.getState(result) == REVOKING;
  }

  /** R2: invalidates every grant of {@code result}, unless it has been revoked already. */
  void revoke(int result) {
    if (!isLive(result)) {
      return;
    }
    revokedResultCount++;
    manager.budget.reclaimableBytes += results.get(result, BYTE_COUNT);
    if (grantsByResult.isEmpty(result)) {
      markDead(result);
      return;
    }
    results.transitionTo(result, REVOKING);
    revokingResultCount++;
    int height = getHeight(result);
    for (int grant = grantsByResult.getFirst(result);
        grant != NONE;
        grant = grantsByResult.getNext(grant)) {
      invalidateGrant(grant, height);
    }
  }

  /** R20: suspends or resumes a live result and its grants. Returns whether that is a change. */
  boolean setSuspended(int result, boolean isSuspended) {
    if (results.isSuspended(result) == isSuspended) {
      return false;
    }
    results.setSuspended(result, StampedTable.SUSPENDED_BY_INPUT, isSuspended);
    for (int grant = grantsByResult.getFirst(result);
        grant != NONE;
        grant = grantsByResult.getNext(grant)) {
      getLink(grant).enqueueSuspension(grants.getId(grant), isSuspended);
    }
    return true;
  }

  /** Returns a task that revokes every result whose key matches {@code filter}. */
  WorkQueue.Task createRevocationScan(Predicate<CallKey> filter, Revocation revocation) {
    return WorkQueue.createScan(
        results.getSlotLimit(),
        result -> {
          if (results.getState(result) != FREE && filter.test(results.getRecord(result).getKey())) {
            setRevocation(result, revocation);
            revoke(result);
          }
        });
  }

  /** R21: invalidates the entries of one holder. Its acknowledgements remove the grants. */
  void invalidateGrants(GrantorLink link) {
    manager.work.add(
        WorkQueue.createScan(
            grants.getSlotLimit(),
            grant -> {
              if (grants.find(grants.getId(grant), link.id) != NONE) {
                link.enqueueInvalidation(grants.getId(grant), Revocation.LINK_LOST);
              }
            }));
  }

  void handleAck(GrantorLink link, Frame.Ack ack) {
    for (int index = 0; index < ack.grantIds().length; index++) {
      int grant = grants.find(ack.grantIds()[index], link.id);
      if (grant != NONE) {
        int result = grants.get(grant, GrantTable.RESULT);
        if (result != NONE) {
          results.add(result, FAN_OUT, ack.resultCounts()[index]);
        }
        removeGrant(grant, link);
      }
    }
  }

  int getFanOut(int result) {
    return results.get(result, FAN_OUT);
  }

  /** Returns and resets the fan-out, so that a result with several dependencies counts once. */
  int takeFanOut(int result) {
    int fanOut = getFanOut(result);
    results.set(result, FAN_OUT, 0);
    return Math.max(0, fanOut);
  }

  void removeGrants(GrantorLink link, long[] grantIds) {
    for (long grantId : grantIds) {
      int grant = grants.find(grantId, link.id);
      if (grant != NONE) {
        removeGrant(grant, link);
      }
    }
  }

  private void removeGrant(int grant, GrantorLink link) {
    int result = grants.get(grant, GrantTable.RESULT);
    if (grants.getState(grant) == GrantState.PROBED) {
      awaitedResults.countAnswer(result);
    }
    if (result != NONE) {
      grantsByResult.remove(result, grant);
    }
    grants.free(grant);
    link.grantCount--;
    manager.budget.dependencyBytes -= GrantTable.RECORD_BYTES;
    if (result == NONE || !grantsByResult.isEmpty(result)) {
      return;
    }
    if (isRevoking(result)) {
      revokingResultCount--;
      markDead(result);
    } else if (getHeight(result) == 0 || !results.getRecord(result).isStored) {
      revoke(result); // It has neither a holder nor a body to answer from.
    }
  }

  private void markDead(int result) {
    results.transitionTo(result, DEAD);
    deadResults.add(result);
    awaitedResults.resolve(result);
    manager.onResultFreed(result);
  }

  @Override
  public void onBodyDropped(int result, byte[] body) {
    if (grantsByResult.isEmpty(result)) {
      revoke(result);
    } else if (!isRevoking(result)) {
      manager.evictor.addMetadataOnly(results.getRecord(result));
    }
  }

  @Override
  public boolean tryEvict(int result) {
    setRevocation(result, Revocation.EVICTED);
    revoke(result);
    return true;
  }

  /** Reclaims the memory of dead results. Returns whether any remain. */
  boolean reclaim(int stepLimit) {
    int remainingSteps = stepLimit;
    while (remainingSteps > 0 && !deadResults.isEmpty()) {
      int result = deadResults.topInt();
      remainingSteps -= 1 + manager.removeEdges(result, remainingSteps);
      if (results.get(result, FIRST_EDGE) == NONE) {
        manager.budget.reclaimableBytes -= results.get(result, BYTE_COUNT);
        if (results.getRecord(result) instanceof CachedResponse response) {
          countAtGuards(response.guards, -1);
        }
        results.free(deadResults.popInt());
      }
    }
    return !deadResults.isEmpty();
  }

  void tick(long nowNs, boolean shouldScanLinks) {
    lastTickNs = nowNs;
    awaitedResults.tick(nowNs);
    boolean hasLapsedGrants = grants.hasAnyTimedOut(nowNs);
    if (shouldScanLinks) {
      links.values().removeIf(this::removeIfUnused);
      holderZones.tick(nowNs);
      holderDomains.clear();
      for (GrantorLink link : links.values()) {
        if (link.isLeased()) {
          holderDomains.add(link.monitor.domain);
        }
      }
      for (GrantorLink link : links.values()) {
        link.tick(nowNs);
        hasLapsedGrants |= link.grantCount > 0 && link.hasLapsed(nowNs);
        if (link.isClosed) {
          manager.requestLinkScan();
        }
      }
    }
    if (hasLapsedGrants && !isScanningTimeouts) {
      // Only a fault leads here, so a scan is cheaper than an index of grants by link and time.
      isScanningTimeouts = true;
      var tasks = new TaskSequence(manager.work);
      tasks.add(WorkQueue.createScan(grants.getSlotLimit(), grant -> removeIfLapsed(grant, nowNs)));
      tasks.runAfterEarlierTasks(() -> isScanningTimeouts = false);
    }
  }

  /**
   * R9: pings every holder, because a peer has stopped answering and others may have failed with
   * it. A grantor would otherwise renew a silent holder's lease until a write has to wait for it.
   */
  void checkHolders(long nowNs) {
    if (nowNs >= nextHolderCheckNs) {
      nextHolderCheckNs = nowNs + manager.settings.getSilenceTimeoutNs();
      links.values().forEach(link -> link.monitor.pingIfDue(nowNs));
    }
  }

  private boolean removeIfUnused(GrantorLink link) {
    boolean isUnused = link.isClosed && link.grantCount == 0;
    if (isUnused) {
      manager.unregisterLink(link);
    }
    return isUnused;
  }

  /** R18: the holder has closed these links, and nothing depends on their grants. */
  void retireLinks(long[] holderLinkIds) {
    for (long linkId : holderLinkIds) {
      for (GrantorLink link : links.values()) {
        if (link.holderLinkId != null && link.holderLinkId == linkId) {
          link.retire();
        }
      }
      manager.onLinkRetired(linkId);
    }
  }

  private void recordAwaitedHolder(String name) {
    awaitedGrantCountsByHolder.putLast(name, awaitedGrantCountsByHolder.getOrDefault(name, 0L) + 1);
    if (awaitedGrantCountsByHolder.size() > MAX_AWAITED_HOLDER_COUNT) {
      awaitedGrantCountsByHolder.pollFirstEntry();
    }
  }

  /** R7. */
  private void removeIfLapsed(int grant, long nowNs) {
    if (grants.getState(grant) != GrantState.FREE) {
      GrantorLink link = getLink(grant);
      if (grants.hasTimedOut(grant, nowNs) || link.hasLapsed(nowNs)) {
        timedOutGrantCount++;
        if (grants.isInvalidated(grant)) {
          recordAwaitedHolder(link.getPeerName());
        }
        removeGrant(grant, link);
      }
    }
  }
}
