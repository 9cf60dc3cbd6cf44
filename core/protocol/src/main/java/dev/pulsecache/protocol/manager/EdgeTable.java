package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.table.RecordList;
import dev.pulsecache.protocol.table.ShrinkingRecordTable;

/**
 * The dependency edges from results to the entries that they consumed, at 20 bytes each.
 *
 * <p>An edge is always in its result's singly linked list. It is also in its entry's doubly linked
 * list of dependents until the entry revokes the result. It then moves to the result's list of
 * waiting edges, so that freeing a result visits only the entries that wait for it.
 *
 * <p>An edge names the list and not the entry, so two entries can exchange their dependents in
 * constant time. The ids of the lists are a permutation of the entries' slots.
 */
final class EdgeTable extends ShrinkingRecordTable {
  private static final int LIST = 0;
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

  void add(int result, CachedResponse entry) {
    int edge = allocate();
    set(edge, RESULT, result);
    set(edge, NEXT_OF_RESULT, results.get(result, Grantor.FIRST_EDGE));
    results.set(result, Grantor.FIRST_EDGE, edge);
    attach(edge, entry.slot);
    results.set(
        result, Grantor.SUMMARY, results.get(result, Grantor.SUMMARY) | entry.getEndpointBit());
    budget.dependencyBytes += RECORD_BYTES;
  }

  boolean isOnlyEdgeOfResult(int edge) {
    return get(edge, NEXT_OF_RESULT) == NONE
        && results.get(get(edge, RESULT), Grantor.FIRST_EDGE) == edge;
  }

  /** Returns the entry of an attached or waiting edge. */
  int getEntry(int edge) {
    return getPermutedSlot(get(edge, LIST), Holder.LIST_OWNER);
  }

  /** Returns the entry of {@code edge}, or {@link #NONE} if it is detached. */
  int findEntry(int edge) {
    return isDetached(edge) ? NONE : getEntry(edge);
  }

  /** The field holds the exclusive or of both slots, so a new record maps to itself. */
  private int getPermutedSlot(int slot, int field) {
    return slot ^ entries.get(slot, field);
  }

  void detach(int edge) {
    int entry = getEntry(edge);
    edgesByEntry.remove(entry, edge);
    entries.add(entry, Holder.EDGE_COUNT, -1);
    set(edge, PREVIOUS, DETACHED);
  }

  private boolean isDetached(int edge) {
    return get(edge, PREVIOUS) == DETACHED;
  }

  /** Makes {@code edge} lead to another entry of the same endpoint. */
  void move(int edge, int entry) {
    detach(edge);
    attach(edge, entry);
  }

  void moveToFront(int edge) {
    int entry = getEntry(edge);
    edgesByEntry.remove(entry, edge);
    edgesByEntry.addFirst(entry, edge);
  }

  /** Like {@link #move} for every edge of {@code source}, in the time of the shorter list. */
  void moveAll(int source, int target) {
    if (entries.get(source, Holder.EDGE_COUNT) > entries.get(target, Holder.EDGE_COUNT)) {
      swapLists(source, target);
    }
    while (!edgesByEntry.isEmpty(source)) {
      move(edgesByEntry.getFirst(source), target);
    }
  }

  private void swapLists(int entry, int other) {
    int list = getPermutedSlot(entry, Holder.LIST);
    int firstEdge = edgesByEntry.getFirst(entry);
    int edgeCount = entries.get(entry, Holder.EDGE_COUNT);
    setList(
        entry,
        getPermutedSlot(other, Holder.LIST),
        edgesByEntry.getFirst(other),
        entries.get(other, Holder.EDGE_COUNT));
    setList(other, list, firstEdge, edgeCount);
  }

  private void setList(int entry, int list, int firstEdge, int edgeCount) {
    entries.set(entry, Holder.LIST, entry ^ list);
    entries.set(list, Holder.LIST_OWNER, entry ^ list);
    entries.set(entry, Holder.FIRST_EDGE, firstEdge);
    entries.set(entry, Holder.EDGE_COUNT, edgeCount);
  }

  private void attach(int edge, int entry) {
    set(edge, LIST, getPermutedSlot(entry, Holder.LIST));
    if (entries.isSuspended(entry)) {
      edgesByEntry.addLast(entry, edge); // Its blocking edges stay first.
    } else {
      edgesByEntry.addFirst(entry, edge);
    }
    entries.add(entry, Holder.EDGE_COUNT, 1);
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
    int entry = findEntry(edge);
    if (entry != NONE) {
      detach(edge);
    }
    free(edge);
    budget.dependencyBytes -= RECORD_BYTES;
    return entry;
  }
}
