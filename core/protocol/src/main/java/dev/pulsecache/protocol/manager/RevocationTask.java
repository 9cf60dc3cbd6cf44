package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.EntryState.DEAD;
import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.work.WorkQueue;
import java.util.List;

/** Revokes, in slices, every result that depends on some grants of one link (R2, R9). */
final class RevocationTask extends EntryTask {
  /** What becomes of the entries themselves. */
  enum Mode {
    /** They become invalid and are acknowledged. */
    INVALIDATE,
    /** They become invalid and are released. */
    RELEASE,
    /** As {@link #RELEASE}, but the dependents of guards are left to a {@link GuardRelease}. */
    RELEASE_RESPONSES
  }

  private final Mode mode;
  private final List<Revocation> revocations;
  private final WorkQueue.Priority priority;

  RevocationTask(
      Holder holder, HolderLink link, long[] grantIds, Mode mode, List<Revocation> revocations) {
    super(holder, link, grantIds);
    this.mode = mode;
    this.revocations = revocations;
    this.priority = mode == Mode.INVALIDATE ? WorkQueue.Priority.URGENT : WorkQueue.Priority.NORMAL;
  }

  /** Creates the task that detaches the edges of {@code scan}, whose dependents are all revoked. */
  private RevocationTask(RevocationTask scan) {
    super(scan);
    this.mode = scan.mode;
    this.revocations = scan.revocations;
    this.priority = WorkQueue.Priority.BACKGROUND;
  }

  @Override
  public WorkQueue.Priority getPriority() {
    return priority;
  }

  @Override
  void markEntry(long grantId, int entry) {
    if (entry != NONE && holder.entries.getState(entry) != DEAD) {
      boolean needsAck = mode == Mode.INVALIDATE || holder.isAnswerAwaited(entry);
      holder.entries.transitionTo(entry, needsAck ? EntryState.INVALIDATED : EntryState.RELEASING);
      if (affectsDependents(entry)) {
        holder.removeIfUnused(entry);
      }
    } else if (mode == Mode.INVALIDATE) {
      link.enqueueAck(grantId, 0);
    }
  }

  @Override
  boolean affectsDependents(int entry) {
    return mode != Mode.RELEASE_RESPONSES
        || holder.isAnswerAwaited(entry)
        || !AggregateGrants.isGuard(holder.entries.getHandle(entry).endpoint);
  }

  @Override
  boolean needsVisit(int result) {
    return true;
  }

  @Override
  void visitEdge(int edge, int grantIndex) {
    holder.revokeDependent(edge, revocations.get(grantIndex).toDependent());
  }

  /** Only the acknowledgements need the remaining edges, so no lease waits for them. */
  @Override
  void finishScan() {
    holder.work.add(new RevocationTask(this));
  }

  /** Another task may have started on this entry. Leases wait for this one, so it continues too. */
  @Override
  int followEdges(int entry, int grantIndex, int stepLimit) {
    Revocation revocation = revocations.get(grantIndex).toDependent();
    int stepCount = 0;
    for (; !holder.edges.edgesByEntry.isEmpty(entry); stepCount++) {
      if (stepCount == stepLimit) {
        return NONE;
      }
      holder.revokeDependent(holder.edges.edgesByEntry.getFirst(entry), revocation);
    }
    holder.removeIfUnused(entry);
    return stepCount;
  }
}
