package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Expiry;
import java.util.Arrays;

/** R16: moves the dependents of an entry to a later response that has the same content. */
final class EntryReplacer {
  private final CacheManager manager;
  private final Holder holder;

  EntryReplacer(CacheManager manager, Holder holder) {
    this.manager = manager;
    this.holder = holder;
  }

  /**
   * Releases {@code old}, after moving its dependents to {@code response} if that is equivalent.
   * Does nothing if either is unusable. Returns false if it must be called again later.
   */
  boolean tryReplace(CachedResponse old, CachedResponse response) {
    if (!isReplaceable(old) || !(response.isActive() || canReplaceWhileSuspended(old, response))) {
      return true;
    }
    if (isEquivalent(old, response)) {
      if (manager.isClearing() || (response.isActive() && !coversDependents(response))) {
        return false;
      }
      if (hasLapsed(old)) {
        suspendEntry(old.slot);
      }
      moveDependents(old.slot, response);
    }
    releaseEntry(old.slot);
    return true;
  }

  /** Returns whether {@code entry} is valid or kept. */
  boolean isReplaceable(CachedResponse entry) {
    return entry.isValid()
        || (entry.isAllocated() && holder.entries.getState(entry.slot) == EntryState.KEPT);
  }

  /** Returns whether the lease of {@code entry} has passed although it is not suspended. */
  private boolean hasLapsed(CachedResponse entry) {
    return entry.isValid()
        ? entry.isActive() && !entry.isValidUnderLease(manager.clock)
        : !holder.entries.isSuspended(entry.slot)
            && manager.clock.getMonotonicNs() >= entry.deadlinesNs.get(entry.height);
  }

  /**
   * Tells the audits at every level that the value of a lapsed entry may have differed. Its link
   * would do so only after a lapse of up to 3 s (R9), which this entry would prolong until then.
   */
  private void suspendEntry(int entry) {
    holder.suspensions.setFlag(holder.getLink(entry), entry, StampedTable.SUSPENDED_BY_LINK, true);
    holder.visitLiveDependents(entry, holder.suspensions::suspendDependent);
  }

  private boolean isEquivalent(CachedResponse old, CachedResponse response) {
    long addedEdgeCount =
        (long) holder.entries.get(old.slot, Holder.EDGE_COUNT) * response.guards.length;
    return holder.hasContent(old.slot, response)
        && response.endpoint.equals(old.endpoint)
        && response.height <= old.height
        && Expiry.isNoEarlier(response.expiry, old.expiry)
        && manager.budget.hasDependencyCapacity(addedEdgeCount * EdgeTable.RECORD_BYTES);
  }

  /** R26: a scan may move to a late leader. */
  private boolean canReplaceWhileSuspended(CachedResponse old, CachedResponse response) {
    return response.isValid()
        && holder.getLink(response.slot).canSucceedWhileSuspended(holder.getLink(old.slot));
  }

  private boolean coversDependents(CachedResponse response) {
    HolderLease lease = holder.getLink(response.slot).lease;
    return lease.coversAllLimits(response.height)
        && Arrays.stream(response.guards).allMatch(guard -> lease.coversAllLimits(guard.height));
  }

  /**
   * A dependent that is already revoked cannot gain edges to guards. It then stays with the old
   * entry, which waits for it (R3).
   */
  private void moveDependents(int entry, CachedResponse response) {
    if (holder.entries.isSuspended(entry)) {
      // Audits at every level learn from the suspension that the value may have differed.
      if (holder.getLink(entry).isSuspending()) {
        holder.visitLiveDependents(entry, holder.suspensions::suspendDependent);
      }
      holder.suspensions.unblockDependents(entry);
    }
    if (!response.isActive()) {
      holder.suspensions.unblockDependents(response.slot);
    }
    if (response.guards.length == 0) {
      holder.edges.moveAll(entry, response.slot);
    }
    holder.visitLiveDependents(
        entry,
        edge -> {
          int result = holder.edges.get(edge, EdgeTable.RESULT);
          holder.edges.move(edge, response.slot);
          for (CachedResponse guard : response.guards) {
            holder.edges.add(result, guard);
          }
          manager.grantor.countAddedEdges(result, response.guards.length);
        });
    holder.migratedEntryCount++;
  }

  void releaseEntry(int entry) {
    // At once, so that no save adds a dependent before the task runs.
    holder.entries.transitionTo(entry, EntryState.RELEASING);
    holder
        .getLink(entry)
        .scheduleRevocation(new long[] {holder.getGrantId(entry)}, RevocationTask.Mode.RELEASE);
  }
}
