package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.table.RecordList;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Checks that a manager's tables, lists, counters and budgets agree. It takes linear time, and may
 * run between any two steps on the manager's thread.
 */
public final class TableInvariants {
  private final Manager manager;
  private final Grantor grantor;
  private long bodyBytes;
  private long dependencyBytes;

  private TableInvariants(Manager manager) {
    this.manager = manager;
    this.grantor = manager.grantor;
  }

  /** Throws an {@link IllegalStateException} that names the first violated invariant. */
  public static void checkTables(Manager manager) {
    var invariants = new TableInvariants(manager);
    invariants.checkResults();
    if (manager instanceof CacheManager cacheManager) {
      invariants.checkEntries(cacheManager.holder);
    }
    if (manager instanceof OriginManager origin) {
      invariants.dependencyBytes += origin.reclaimedGrants.getCountedBytes();
    }
    invariants.checkBudget();
  }

  private void checkResults() {
    var grantCounts = new Int2IntOpenHashMap();
    int grantCount = 0;
    int revokingCount = 0;
    for (int result = 0; result < grantor.results.getSlotLimit(); result++) {
      ResultState state = grantor.results.getState(result);
      if (state == ResultState.FREE) {
        continue;
      }
      countBytes(grantor.results.getRecord(result));
      RecordList grants = grantor.grantsByResult;
      boolean isRevoking = state == ResultState.REVOKING;
      revokingCount += isRevoking ? 1 : 0;
      check(!isRevoking || !grants.isEmpty(result), "a revoking result has a grant", result);
      check(
          state != ResultState.DEAD || grants.isEmpty(result),
          "a dead result has no grant",
          result);
      for (int grant = grants.getFirst(result); grant != NONE; grant = grants.getNext(grant)) {
        check(
            grantor.grants.get(grant, GrantTable.RESULT) == result,
            "a grant names its result",
            grant);
        check(
            grantor.grants.isInvalidated(grant) == isRevoking,
            "a grant is invalidated exactly if its result is revoking",
            grant);
        grantCounts.addTo(grantor.getLink(grant).id, 1);
        grantCount++;
      }
    }
    for (int grant = 0; grant < grantor.grants.getSlotLimit(); grant++) {
      if (grantor.grants.getState(grant) == GrantState.VALID
          && grantor.grants.get(grant, GrantTable.RESULT) == NONE) {
        grantCounts.addTo(grantor.getLink(grant).id, 1); // It was reclaimed, and awaits its result.
        grantCount++;
      }
    }
    checkCount("grants", grantor.grants.getRecordCount(), grantCount);
    checkCount("revoking results", grantor.revokingResultCount, revokingCount);
    for (GrantorLink link : grantor.links.values()) {
      checkCount("grants on a link", link.grantCount, grantCounts.get(link.id));
    }
    dependencyBytes += (long) grantCount * GrantTable.RECORD_BYTES;
  }

  private void checkEntries(Holder holder) {
    checkSuspendedEdges(holder);
    for (HolderLink link : holder.links.values()) {
      checkCount(
          "suspended entries of a link",
          link.suspendedEntryCount,
          link.entriesByGrantId.values().intStream().filter(holder.entries::isSuspended).count());
    }
    Int2IntOpenHashMap waitingCounts = countWaitingEdges(holder);
    for (int entry = 0; entry < holder.entries.getSlotLimit(); entry++) {
      EntryState state = holder.entries.getState(entry);
      if (state == EntryState.FREE) {
        continue;
      }
      countBytes(holder.entries.getRecord(entry));
      check(
          holder.getLink(entry).entriesByGrantId.get(holder.getGrantId(entry)) == entry,
          "an entry is indexed by its link",
          entry);
      RecordList dependents = holder.edges.edgesByEntry;
      int edgeCount = 0;
      boolean mayBlock = holder.entries.isSuspended(entry);
      for (int edge = dependents.getFirst(entry); edge != NONE; edge = dependents.getNext(edge)) {
        int result = holder.edges.get(edge, EdgeTable.RESULT);
        boolean isBlocking = grantor.results.get(result, Grantor.BLOCKING_EDGE) == edge;
        check(mayBlock || !isBlocking, "blocking edges come first at a suspended entry", edge);
        mayBlock = isBlocking;
        check(
            (grantor.getEndpointMask(result) & holder.entries.getRecord(entry).getEndpointBit())
                != 0,
            "a result has the endpoint bit of each entry",
            edge);
        check(holder.edges.getEntry(edge) == entry, "an edge names its entry", edge);
        edgeCount++;
      }
      checkCount("edges of an entry", holder.entries.get(entry, Holder.EDGE_COUNT), edgeCount);
      checkCount(
          "waiting edges of an entry",
          holder.entries.get(entry, Holder.WAITING_EDGE_COUNT),
          waitingCounts.get(entry));
      check(
          state != EntryState.DEAD || !holder.hasDependents(entry),
          "a dead entry has no dependent",
          entry);
    }
    dependencyBytes += (long) holder.edges.getRecordCount() * EdgeTable.RECORD_BYTES;
  }

  private void checkSuspendedEdges(Holder holder) {
    for (int result = 0; result < grantor.results.getSlotLimit(); result++) {
      if (!grantor.isLive(result)) {
        continue;
      }
      boolean hasSuspendedEntry = false;
      boolean isBlocked = false;
      for (int edge = grantor.results.get(result, Grantor.FIRST_EDGE);
          edge != NONE;
          edge = holder.edges.get(edge, EdgeTable.NEXT_OF_RESULT)) {
        int entry = holder.edges.findEntry(edge);
        if (entry != NONE && holder.entries.isSuspended(entry)) {
          hasSuspendedEntry |= !holder.getLink(entry).isSuspending();
          isBlocked |= grantor.results.get(result, Grantor.BLOCKING_EDGE) == edge;
        }
      }
      if (grantor.results.isSuspended(result)) {
        check(
            isBlocked || holder.suspensions.hasPendingChecks(),
            "a suspended result is blocked or awaits its check",
            result);
      } else {
        check(
            !hasSuspendedEntry,
            "a result is suspended with its input, once that task has finished",
            result);
      }
    }
  }

  private Int2IntOpenHashMap countWaitingEdges(Holder holder) {
    var countsByEntry = new Int2IntOpenHashMap();
    for (int result = 0; result < grantor.results.getSlotLimit(); result++) {
      int edge =
          grantor.isRevoking(result)
              ? grantor.results.get(result, Grantor.FIRST_WAITING_EDGE)
              : NONE;
      for (; edge != NONE; edge = holder.edges.get(edge, EdgeTable.NEXT)) {
        countsByEntry.addTo(holder.edges.getEntry(edge), 1);
      }
    }
    return countsByEntry;
  }

  private void countBytes(CallRecord record) {
    check(
        record.isStored == record.equals(record.table.findRecord(record.getKey())),
        "a record is indexed exactly if it is stored",
        record.slot);
    bodyBytes += record.isStored ? HeapBytes.getArrayBytes(record.body().length) : 0;
    dependencyBytes += record.table.getRecordBytes(record.argument);
  }

  private void checkBudget() {
    checkCount("body bytes", manager.budget.resultBytes, bodyBytes);
    checkCount(
        "dependency bytes",
        manager.budget.dependencyBytes,
        dependencyBytes + manager.evictor.getGhostBytes());
  }

  private static void check(boolean condition, String invariant, int slot) {
    if (!condition) {
      throw new IllegalStateException("slot " + slot + " violates: " + invariant);
    }
  }

  private static void checkCount(String name, long recordedCount, long actualCount) {
    if (recordedCount != actualCount) {
      throw new IllegalStateException(
          "the count of %s is %d, expected %d".formatted(name, recordedCount, actualCount));
    }
  }
}
