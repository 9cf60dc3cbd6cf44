package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * R16: releases the guards of a link whose responses have all been replaced or given up.
 *
 * <p>Whatever consumed a guard also consumed a response that it guarded. If that response was
 * replaced, the result now depends on the new guards, and if not, it was revoked. So once those
 * revocations are complete, the live dependents of the old guards no longer need them.
 */
final class GuardRelease {
  private final Holder holder;
  private final HolderLink link;
  private final long[] grantIds;
  private final LongArrayList guardIds = new LongArrayList();
  private int nextIndex;

  /** Takes the ids of all entries of {@code link}, none of which is valid. */
  GuardRelease(Holder holder, HolderLink link, long[] grantIds) {
    this.holder = holder;
    this.link = link;
    this.grantIds = grantIds;
  }

  /** Returns whether the guards have been released. */
  boolean tryRelease() {
    for (; nextIndex < grantIds.length; nextIndex++) {
      int entry = link.entriesByGrantId.get(grantIds[nextIndex]);
      if (entry != NONE && holder.entries.getState(entry) != EntryState.DEAD) {
        if (!AggregateGrants.isGuard(holder.entries.getHandle(entry).endpoint)) {
          return false;
        }
        guardIds.add(grantIds[nextIndex]);
      }
    }
    for (long guardId : guardIds) {
      int guard = link.entriesByGrantId.get(guardId);
      if (guard != NONE && holder.entries.getState(guard) == EntryState.RELEASING) {
        holder.visitLiveDependents(guard, holder::detachDependent);
      }
    }
    link.scheduleRevocation(guardIds.toLongArray(), RevocationTask.Mode.RELEASE);
    return true;
  }
}
