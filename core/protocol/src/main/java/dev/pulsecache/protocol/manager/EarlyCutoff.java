package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.policy.RerunPolicy;
import dev.pulsecache.protocol.table.RecordList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The holder's side of R14: lets results survive a write that does not change them.
 *
 * <p>A probed entry becomes invalid but keeps its edges. Each dependent with no other dependency is
 * re-run against the probed content. If its output is unchanged it is correct before and after the
 * write, and stays. If not, its own holders are probed with the new output. All others are revoked.
 */
final class EarlyCutoff {
  /** A write does not wait for more re-runs than this per entry. */
  private static final int MAX_DEPENDENTS = 16;

  /** One probe that awaits its answer. */
  private final class PendingProbe {
    final HolderLink link;
    final Frame.Probe probe;
    int unresolvedCount;
    boolean hasLiveDependent;

    PendingProbe(HolderLink link, Frame.Probe probe, int dependentCount) {
      this.link = link;
      this.probe = probe;
      this.unresolvedCount = dependentCount;
    }

    void onResolved(CachedResponse result) {
      if (result.isAllocated() && grantor.isLive(result.slot)) {
        hasLiveDependent = true;
        policy.recordUnchangedResult(result.endpoint);
      }
      if (--unresolvedCount > 0) {
        return;
      }
      long grantId = probe.grantId();
      int entry = link.entriesByGrantId.get(grantId);
      if (entry == NONE || holder.entries.getState(entry) != EntryState.PROBED) {
        return; // It has been invalidated since, and the acknowledgement is the answer.
      }
      if (hasLiveDependent) {
        holder.keepEntry(entry, probe);
        link.send(new Frame.Keep(grantId));
      } else {
        invalidate(link, probe);
      }
    }
  }

  @Nullable Consumer<Rerun> executor;

  private final Manager manager;
  private final Grantor grantor;
  private final Holder holder;
  private final RerunPolicy policy = new RerunPolicy();

  EarlyCutoff(Manager manager, Holder holder) {
    this.manager = manager;
    this.grantor = manager.grantor;
    this.holder = holder;
  }

  void handleProbe(HolderLink link, Frame.Probe probe) {
    int entry = link.entriesByGrantId.get(probe.grantId());
    RecordList dependents = holder.edges.edgesByEntry;
    int dependentCount =
        entry != NONE && holder.isIntact(entry) ? dependents.count(entry, MAX_DEPENDENTS + 1) : 0;
    if (dependentCount == 0
        || dependentCount > MAX_DEPENDENTS
        || holder.entries.isSuspended(entry)) {
      invalidate(link, probe);
      return;
    }
    holder.entries.transitionTo(entry, EntryState.PROBED);
    CallKey entryKey = holder.entries.getHandle(entry).getKey();
    var pending = new PendingProbe(link, probe, dependentCount);
    for (int edge = dependents.getFirst(entry); edge != NONE; edge = dependents.getNext(edge)) {
      CachedResponse result = grantor.results.getHandle(holder.edges.get(edge, EdgeTable.RESULT));
      Runnable onResolved = () -> pending.onResolved(result);
      Consumer<Rerun> rerunExecutor = executor;
      if (rerunExecutor != null
          && grantor.isLive(result.slot)
          && holder.edges.isOnlyEdgeOfResult(edge)
          && result.guards.length == 0
          && !AggregateGrants.isGuard(result.endpoint)
          && result.expiry == null
          && policy.tryAcquire(result.endpoint)) {
        var rerun =
            new Rerun(
                result.getKey(),
                entryKey,
                probe,
                output ->
                    manager.runStep(
                        () -> handleOutput(result, output, probe.revocation(), onResolved)));
        manager.runBeforeFlush(() -> rerunExecutor.accept(rerun));
      } else {
        grantor.setRevocation(result.slot, probe.revocation());
        grantor.awaitedResults.revoke(result.slot, onResolved);
      }
    }
  }

  private void handleOutput(
      CachedResponse result, Outcome output, Revocation revocation, Runnable onResolved) {
    if (!result.isAllocated()) {
      manager.runBeforeFlush(onResolved);
    } else if (!grantor.isLive(result.slot)) {
      grantor.awaitedResults.revoke(result.slot, onResolved);
    } else if (result.isStored
        && result.status() == output.status()
        && Arrays.equals(result.body(), output.body())) {
      manager.unchangedResultCount++;
      manager.runBeforeFlush(onResolved);
    } else {
      grantor.setRevocation(result.slot, revocation);
      grantor.results.transitionTo(result.slot, ResultState.SUPERSEDED);
      if (result.isStored) {
        grantor.results.dropBody(result);
      }
      grantor.awaitedResults.probe(result.slot, output.status(), output.body(), onResolved);
    }
  }

  private static void invalidate(HolderLink link, Frame.Probe probe) {
    link.scheduleRevocation(
        new long[] {probe.grantId()}, RevocationTask.Mode.INVALIDATE, List.of(probe.revocation()));
  }
}
