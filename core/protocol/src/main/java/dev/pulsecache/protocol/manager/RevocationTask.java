package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.EntryState.DEAD;
import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.work.WorkQueue;
import java.util.List;

/** Revokes, in slices, every result that depends on some grants of one link (R2, R9). */
final class RevocationTask implements WorkQueue.Task {
  /** What becomes of the entries themselves. */
  enum Mode {
    /** They become invalid and are acknowledged. */
    INVALIDATE,
    /** They become invalid and are released. */
    RELEASE,
    /** As {@link #RELEASE}, but the dependents of guards are left to a {@link GuardRelease}. */
    RELEASE_RESPONSES
  }

  private final Holder holder;
  private final HolderLink link;
  private final long[] grantIds;
  private final Mode mode;
  private final List<Revocation> revocations;
  private int nextIndex;

  RevocationTask(
      Holder holder, HolderLink link, long[] grantIds, Mode mode, List<Revocation> revocations) {
    this.holder = holder;
    this.link = link;
    this.grantIds = grantIds;
    this.mode = mode;
    this.revocations = revocations;
  }

  @Override
  public boolean isUrgent() {
    return mode == Mode.INVALIDATE;
  }

  @Override
  public int run(int stepLimit) {
    int stepCount = 0;
    while (stepCount < stepLimit && nextIndex < grantIds.length) {
      stepCount += processGrant(grantIds[nextIndex], stepLimit - stepCount);
    }
    return stepCount;
  }

  /** Returns the steps taken, and advances to the next grant if this one has no dependents left. */
  private int processGrant(long grantId, int stepLimit) {
    // The lookup is repeated in every slice, because the entry may be removed in between.
    int entry = link.entriesByGrantId.get(grantId);
    var state = entry == NONE ? DEAD : holder.entries.getState(entry);
    if (state == DEAD) {
      if (mode == Mode.INVALIDATE) {
        link.enqueueAck(grantId, 0);
      }
      nextIndex++;
      return 1;
    }
    boolean needsAck = mode == Mode.INVALIDATE || holder.isAnswerAwaited(entry);
    holder.entries.transitionTo(entry, needsAck ? EntryState.INVALIDATED : EntryState.RELEASING);
    if (mode == Mode.RELEASE_RESPONSES
        && !needsAck
        && AggregateGrants.isGuard(holder.entries.getHandle(entry).endpoint)) {
      nextIndex++;
      return 1;
    }
    // Another task may have started on this entry. Leases wait for this one, so it continues too.
    for (int stepCount = 1; stepCount <= stepLimit; stepCount++) {
      if (!holder.revokeNextDependent(entry, revocations.get(nextIndex).toDependent())) {
        holder.removeIfUnused(entry);
        nextIndex++;
        return stepCount;
      }
    }
    return stepLimit;
  }
}
