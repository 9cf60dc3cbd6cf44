package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

/** R20: sets or clears one suspension flag of some entries of one link. */
final class SuspensionTask extends EntryTask {
  private final int flag;
  private final boolean isSet;

  SuspensionTask(Holder holder, HolderLink link, long[] grantIds, int flag, boolean isSet) {
    super(holder, link, grantIds);
    this.flag = flag;
    this.isSet = isSet;
  }

  @Override
  void markEntry(long grantId, int entry) {
    if (entry != NONE && !isExempt(entry)) {
      holder.suspensions.setFlag(link, entry, flag, isSet);
    }
  }

  /**
   * A late link's guards stay active. Whatever consumed one also consumed a response of that link,
   * and can resume as soon as that response is replaced (R16).
   */
  private boolean isExempt(int entry) {
    return flag == StampedTable.SUSPENDED_BY_LINK
        && AggregateGrants.isGuard(holder.entries.getHandle(entry).endpoint);
  }

  /** {@link Suspensions} resumes the dependents, so that no lease waits for that. */
  @Override
  boolean affectsDependents(int entry) {
    return isSet && holder.entries.isSuspended(entry);
  }

  @Override
  boolean needsVisit(int result) {
    return !holder.grantor.results.isSuspended(result);
  }

  @Override
  void visitEdge(int edge, int grantIndex) {
    holder.suspensions.suspendDependent(edge);
  }

  /** This is one step, because an edge may be freed or moved between slices. */
  @Override
  int followEdges(int entry, int grantIndex, int stepLimit) {
    holder.visitLiveDependents(entry, holder.suspensions::suspendDependent);
    return holder.entries.get(entry, Holder.EDGE_COUNT);
  }
}
