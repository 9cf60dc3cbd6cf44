package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/**
 * R17: gives an origin's grants for reclaimed keys, and keeps them until each has its result.
 *
 * <p>Reads and writes wait until every holder has reclaimed, and a result costs several cache
 * misses and objects. So a reclaim only allocates the grants and keeps a {@link ReclaimedBatch},
 * and results are created a few per tick afterwards. A barrier first creates those of its own keys.
 * See journal/bulk-reclaim.md.
 */
final class ReclaimedGrants {
  private final Manager manager;
  private final Grantor grantor;
  private final ArrayDeque<ReclaimedBatch> batches = new ArrayDeque<>();

  /** All earlier grants of the oldest batch have been attached. */
  private int nextIndex;

  private long batchBytes;

  /**
   * The memory of results that did not fit. They exist only to be revoked, so it is left out of the
   * budget until there is room.
   */
  private long uncountedBytes;

  ReclaimedGrants(Manager manager) {
    this.manager = manager;
    this.grantor = manager.grantor;
  }

  /** Returns the content of the answer to a reclaim of {@code calls}. */
  long[] addGrants(
      GrantorLink link,
      List<CallKey> calls,
      Predicate<CallKey> isKeyRead,
      Predicate<byte[]> isReclaimable) {
    long byteCount = ReclaimedBatch.computeBytes(calls);
    boolean isDeferred =
        !calls.isEmpty()
            && manager.budget.hasDependencyCapacity(
                byteCount + (long) calls.size() * GrantTable.RECORD_BYTES);
    long[] grantIds = new long[calls.size()];
    for (int index = 0; index < grantIds.length; index++) {
      CallKey call = calls.get(index);
      if (!isKeyRead.test(call)) {
        grantIds[index] = Frame.Reclaimed.RESEND;
      } else if (!isReclaimable.test(call.getArgument())) {
        grantIds[index] = Frame.Reclaimed.REFUSED;
      } else if (isDeferred) {
        grantIds[index] = grantor.grants.getId(link.allocateGrant(0));
      } else {
        grantIds[index] = tryAddAttachedGrant(link, call.getArgument());
      }
    }
    if (isDeferred) {
      batches.add(new ReclaimedBatch(link.id, calls, grantIds, byteCount));
      countBatchBytes(byteCount);
    }
    return grantIds;
  }

  /**
   * A full origin may still have the result, for another holder or for the link that has closed.
   */
  private long tryAddAttachedGrant(GrantorLink link, byte[] key) {
    var _ = manager.reclaim(2);
    CallKey resultKey = OriginManager.toResultKey(key);
    int result = findResult(resultKey);
    long resultBytes = result == NONE ? grantor.getResultBytes(resultKey, 0) : 0;
    return manager.tryReserve(resultBytes + GrantTable.RECORD_BYTES, 0)
        ? link.addGrant(result == NONE ? grantor.addKey(resultKey).slot : result, 0)
        : Frame.Reclaimed.REFUSED;
  }

  /** A new result must not displace one that is being revoked, because a barrier must find that. */
  private int findResult(CallKey resultKey) {
    CallRecord result = grantor.results.findRecord(resultKey);
    return result != null && (result.isValid() || grantor.isRevoking(result.slot))
        ? result.slot
        : NONE;
  }

  /** Attaches every grant of {@code key} to its result. */
  void attachGrants(byte[] key) {
    int hash = CallKey.HASHER.hashBytesToInt(key);
    for (ReclaimedBatch batch : batches) {
      batch.visitIndexes(key, hash, index -> attachGrant(batch, index));
    }
  }

  /** Attaches up to {@code maxGrantCount} grants. Returns whether any may remain. */
  boolean attachOldestGrants(int maxGrantCount) {
    for (int count = 0; count < maxGrantCount && !batches.isEmpty(); count++) {
      attachGrant(batches.element(), nextIndex++);
      if (nextIndex == batches.element().grantIds.length) {
        nextIndex = 0;
        countBatchBytes(-batches.remove().byteCount);
      }
    }
    return !batches.isEmpty();
  }

  private void attachGrant(ReclaimedBatch batch, int index) {
    int grant = grantor.grants.find(batch.grantIds[index], batch.linkId);
    if (grant == NONE || grantor.grants.get(grant, GrantTable.RESULT) != NONE) {
      return;
    }
    CallKey resultKey = OriginManager.toResultKey(batch.copyKey(index));
    int result = findResult(resultKey);
    if (result != NONE) {
      grantor.attachGrant(grant, result);
      return;
    }
    long resultBytes = grantor.getResultBytes(resultKey, 0);
    boolean hasRoom = manager.tryReserve(resultBytes, 0);
    result = grantor.addKey(resultKey).slot;
    grantor.attachGrant(grant, result);
    if (!hasRoom) {
      addUncountedBytes(resultBytes);
      var _ = grantor.tryEvict(result);
    }
  }

  /** Counts the memory of results that did not fit, as far as the budget now allows. */
  void updateBudget() {
    MemoryBudget budget = manager.budget;
    long freeBytes = budget.limits.dependencyBytes() - budget.dependencyBytes;
    addUncountedBytes(-Math.clamp(freeBytes, 0, uncountedBytes));
  }

  /** Returns what this class adds to the budget. */
  long getCountedBytes() {
    return batchBytes - uncountedBytes;
  }

  private void countBatchBytes(long byteCount) {
    batchBytes += byteCount;
    manager.budget.dependencyBytes += byteCount;
  }

  private void addUncountedBytes(long byteCount) {
    uncountedBytes += byteCount;
    manager.budget.dependencyBytes -= byteCount;
  }
}
