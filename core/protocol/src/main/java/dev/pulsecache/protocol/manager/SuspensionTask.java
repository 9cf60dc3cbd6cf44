package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.work.WorkQueue;

/** R20: sets or clears, in slices, one suspension flag of some entries of one link. */
final class SuspensionTask implements WorkQueue.Task {
  private final Holder holder;
  private final HolderLink link;
  private final long[] grantIds;
  private final int flag;
  private final boolean isSet;
  private int nextIndex;

  SuspensionTask(Holder holder, HolderLink link, long[] grantIds, int flag, boolean isSet) {
    this.holder = holder;
    this.link = link;
    this.grantIds = grantIds;
    this.flag = flag;
    this.isSet = isSet;
  }

  @Override
  public int run(int stepLimit) {
    int stepCount = 0;
    for (; stepCount < stepLimit && nextIndex < grantIds.length; stepCount++) {
      int entry = link.entriesByGrantId.get(grantIds[nextIndex++]);
      if (entry != NONE && !isExempt(entry)) {
        holder.setSuspended(entry, flag, isSet);
        stepCount += holder.entries.get(entry, Holder.EDGE_COUNT);
      }
    }
    return Math.min(stepCount, stepLimit);
  }

  /**
   * A late link's guards stay active. Whatever consumed one also consumed a response of that link,
   * and can resume as soon as that response is replaced (R16).
   */
  private boolean isExempt(int entry) {
    return flag == StampedTable.SUSPENDED_BY_LINK
        && AggregateGrants.isGuard(holder.entries.getHandle(entry).endpoint);
  }
}
