package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.table.RecordList;
import dev.pulsecache.protocol.table.ShrinkingRecordTable;

/**
 * The dependency edges from results to the entries that they consumed, at 20 bytes each.
 *
 * <p>An edge is always in its result's singly linked list. It is also in its entry's doubly linked
 * list of dependents until the entry revokes the result. It then moves to the result's list of
 * waiting edges, so that freeing a result visits only the entries that wait for it.
 */
final class EdgeTable extends ShrinkingRecordTable {
  static final int ENTRY = 0;
  static final int RESULT = 1;
  static final int NEXT_OF_RESULT = 2;
  private static final int PREVIOUS = 3;
  static final int NEXT = 4;
  private static final int WIDTH = 5;
  static final int RECORD_BYTES = WIDTH * Integer.BYTES;

  /** The value of {@code PREVIOUS} in an edge that has left its entry's list. */
  private static final int DETACHED = -2;

  final RecordList edgesByEntry;

  private final ResponseTable<EntryState> entries;
  private final ResponseTable<ResultState> results;
  private final MemoryBudget budget;

  EdgeTable(
      ResponseTable<EntryState> entries, ResponseTable<ResultState> results, MemoryBudget budget) {
    super(WIDTH);
    this.edgesByEntry = new RecordList(entries, Holder.FIRST_EDGE, this, PREVIOUS, NEXT);
    this.entries = entries;
    this.results = results;
    this.budget = budget;
    budget.addTable(this);
  }

  void add(int result, int entry) {
    int edge = allocate();
    set(edge, RESULT, result);
    set(edge, NEXT_OF_RESULT, results.get(result, Grantor.FIRST_EDGE));
    results.set(result, Grantor.FIRST_EDGE, edge);
    attach(edge, entry);
    budget.dependencyBytes += RECORD_BYTES;
  }

  boolean isOnlyEdgeOfResult(int edge) {
    return get(edge, NEXT_OF_RESULT) == NONE
        && results.get(get(edge, RESULT), Grantor.FIRST_EDGE) == edge;
  }

  void detach(int edge) {
    edgesByEntry.remove(get(edge, ENTRY), edge);
    countEdge(edge, -1);
    set(edge, PREVIOUS, DETACHED);
  }

  boolean isDetached(int edge) {
    return get(edge, PREVIOUS) == DETACHED;
  }

  /** Makes {@code edge} lead to another entry. */
  void move(int edge, int entry) {
    detach(edge);
    attach(edge, entry);
  }

  private void attach(int edge, int entry) {
    set(edge, ENTRY, entry);
    edgesByEntry.addFirst(entry, edge);
    countEdge(edge, 1);
  }

  private void countEdge(int edge, int delta) {
    int entry = get(edge, ENTRY);
    entries.add(entry, Holder.EDGE_COUNT, delta);
    if (entries.isSuspended(entry)) {
      results.add(get(edge, RESULT), Grantor.SUSPENDED_EDGE_COUNT, delta);
    }
  }

  /** Adds a detached edge to its result's waiting edges. */
  void addWaiting(int edge) {
    int result = get(edge, RESULT);
    set(edge, NEXT, results.get(result, Grantor.FIRST_WAITING_EDGE));
    results.set(result, Grantor.FIRST_WAITING_EDGE, edge);
  }

  /** Frees the first edge of a dead result. Returns the entry that lost it, or {@link #NONE}. */
  int removeFirst(int result) {
    int edge = results.get(result, Grantor.FIRST_EDGE);
    results.set(result, Grantor.FIRST_EDGE, get(edge, NEXT_OF_RESULT));
    int entry = NONE;
    if (!isDetached(edge)) {
      entry = get(edge, ENTRY);
      detach(edge);
    }
    free(edge);
    budget.dependencyBytes -= RECORD_BYTES;
    return entry;
  }
}
