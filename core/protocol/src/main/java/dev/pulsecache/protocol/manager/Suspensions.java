package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.work.WorkQueue;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/**
 * R20, R25: suspends results, and resumes those whose entries have all resumed.
 *
 * <p>A suspended result is <em>blocked</em> by one of its edges to a suspended entry. Blocking
 * edges come first among the edges of their entry, so an entry that resumes visits only the results
 * that it blocks. Those are then queued for a check, which blocks them by another edge or resumes
 * them. This is the watched literal of SAT solvers.
 */
final class Suspensions implements WorkQueue.Task {
  private static final int CHECKED_EDGES_PER_STEP = 16;

  private final Manager manager;
  private final Grantor grantor;
  private final ResponseTable<ResultState> results;
  private final ResponseTable<EntryState> entries;
  private final EdgeTable edges;

  /** It may also hold results that have been checked or freed since they were added. */
  private final IntArrayFIFOQueue unblockedResults = new IntArrayFIFOQueue();

  private boolean isScheduled;

  Suspensions(Manager manager, ResponseTable<EntryState> entries, EdgeTable edges) {
    this.manager = manager;
    this.grantor = manager.grantor;
    this.results = grantor.results;
    this.entries = entries;
    this.edges = edges;
  }

  /** Sets or clears a flag of {@code entry}. After setting it, suspend the dependents. */
  void setFlag(HolderLink link, int entry, int flag, boolean isSet) {
    if (entries.setSuspended(entry, flag, isSet)) {
      link.suspendedEntryCount += isSet ? 1 : -1;
      if (!isSet) {
        unblockDependents(entry);
      }
    }
  }

  /** Suspends the live result of {@code edge}, which leads to a suspended entry. */
  void suspendDependent(int edge) {
    int result = edges.get(edge, EdgeTable.RESULT);
    if (grantor.setSuspended(result, true)) {
      blockResult(result, edge);
    }
  }

  /** Call it when a result that was saved as suspended has its edges. */
  void blockNewResult(int result) {
    results.set(result, Grantor.BLOCKING_EDGE, ~results.get(result, Grantor.FIRST_EDGE));
    var _ = checkResult(result);
  }

  private void blockResult(int result, int edge) {
    results.set(result, Grantor.BLOCKING_EDGE, edge);
    edges.moveToFront(edge);
  }

  /** Call it when the suspended {@code entry} has resumed, or before it loses its dependents. */
  void unblockDependents(int entry) {

    int edge = edges.edgesByEntry.getFirst(entry);
    while (edge != NONE && tryUnblock(edge)) {
      edge = edges.edgesByEntry.getNext(edge);
    }
  }

  /** Returns false if {@code edge} does not block its result. */
  boolean tryUnblock(int edge) {
    int result = edges.get(edge, EdgeTable.RESULT);
    if (results.get(result, Grantor.BLOCKING_EDGE) != edge) {
      return false;
    }
    results.set(result, Grantor.BLOCKING_EDGE, ~edge);
    unblockedResults.enqueue(result);
    if (!isScheduled) {
      isScheduled = true;
      manager.work.add(this);
    }
    return true;
  }

  /** Returns whether some results may resume without a further change of an entry. */
  boolean hasPendingChecks() {
    return isScheduled;
  }

  @Override
  public int run(int stepLimit) {
    int stepCount = 0;
    while (stepCount < stepLimit && !unblockedResults.isEmpty()) {
      stepCount += 1 + checkResult(unblockedResults.dequeueInt()) / CHECKED_EDGES_PER_STEP;
    }
    if (stepCount < stepLimit) {
      isScheduled = false;
      manager.requestLeaseRenewal(); // R23: reads may be waiting.
    }
    return Math.min(stepCount, stepLimit);
  }

  /**
   * Blocks or resumes {@code result} if it is suspended and not blocked. The search starts at its
   * last blocking edge, so that entries which resume one by one do not repeat it.
   *
   * @return the number of edges examined
   */
  int checkResult(int result) {
    int firstEdge = ~results.get(result, Grantor.BLOCKING_EDGE);
    if (!grantor.isLive(result) || !results.isSuspended(result) || firstEdge < 0) {
      return 0;
    }
    int edgeCount = 0;
    for (int edge = firstEdge;
        entries.suspendedCount > 0 && (edgeCount == 0 || edge != firstEdge);
        edgeCount++) {
      int entry = edges.findEntry(edge);
      if (entry != NONE && entries.isSuspended(entry)) {
        blockResult(result, edge);
        return edgeCount;
      }
      edge = edges.get(edge, EdgeTable.NEXT_OF_RESULT);
      edge = edge == NONE ? results.get(result, Grantor.FIRST_EDGE) : edge;
    }
    var _ = grantor.setSuspended(result, false);
    return edgeCount;
  }
}
