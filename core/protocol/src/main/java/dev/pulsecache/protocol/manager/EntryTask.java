package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.work.WorkQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * R25: changes some entries of one link, and then their dependents, in slices.
 *
 * <p>It first marks every entry, so that none gains a dependent. It then follows the entries'
 * edges, which visits a result once per marked input. If those edges outnumber the results, it
 * scans the results instead, and leaves each at its first marked input. See
 * journal/scanning-results.md.
 */
abstract class EntryTask implements WorkQueue.Task {
  /** The edges of a result are adjacent in memory, and each edge of an entry misses the cache. */
  private static final int SCANNED_EDGES_PER_STEP = 16;

  private enum Phase {
    MARKING,
    SCANNING,
    FOLLOWING,
    FINISHED
  }

  final Holder holder;
  final HolderLink link;

  private final long[] grantIds;
  private final ResponseTable<ResultState> results;

  /** The indexes in {@link #grantIds} of the marked entries that had dependents. */
  private final IntArrayList markedIndexes;

  private Phase phase = Phase.MARKING;

  /** By phase: an index of {@link #grantIds}, a result's slot, or one of {@link #markedIndexes}. */
  private int nextIndex;

  private long markedEdgeCount;
  private int markedEndpointMask;
  private int scanSlotLimit;
  private long scanStepCount;

  /** Per entry slot, 1 + the index of the grant that it had when the scan began, or 0. */
  private int @Nullable [] grantNumbersByEntry;

  EntryTask(Holder holder, HolderLink link, long[] grantIds) {
    this(holder, link, grantIds, new IntArrayList());
  }

  /** Creates a task that follows the edges of the entries that {@code scan} has marked. */
  EntryTask(EntryTask scan) {
    this(scan.holder, scan.link, scan.grantIds, scan.markedIndexes);
    this.phase = Phase.FOLLOWING;
  }

  private EntryTask(Holder holder, HolderLink link, long[] grantIds, IntArrayList markedIndexes) {
    this.holder = holder;
    this.link = link;
    this.grantIds = grantIds;
    this.results = holder.grantor.results;
    this.markedIndexes = markedIndexes;
  }

  /** Changes the entry of {@code grantId}, which is {@code NONE} if it has been removed. */
  abstract void markEntry(long grantId, int entry);

  /** Returns whether the dependents of the marked {@code entry} must change. */
  abstract boolean affectsDependents(int entry);

  /** Returns whether the live {@code result} may still have to change. */
  abstract boolean needsVisit(int result);

  /** Changes the result of {@code edge}, which leads to the entry of grant {@code grantIndex}. */
  abstract void visitEdge(int edge, int grantIndex);

  /**
   * Changes the dependents of the entry of grant {@code grantIndex}. Returns the steps taken, or
   * {@code NONE} if it has used {@code stepLimit} steps and must be called again.
   */
  abstract int followEdges(int entry, int grantIndex, int stepLimit);

  /** Called instead of {@link #followEdges} when a scan has changed every dependent. */
  void finishScan() {}

  @Override
  public final int run(int stepLimit) {
    int stepCount = 0;
    while (stepCount < stepLimit && phase != Phase.FINISHED) {
      stepCount +=
          switch (phase) {
            case MARKING -> markNextEntry();
            case SCANNING -> scanNextResult();
            default -> followNextEntry(stepLimit - stepCount);
          };
    }
    return Math.min(stepCount, stepLimit);
  }

  private void startPhase(Phase nextPhase) {
    phase = nextPhase;
    nextIndex = 0;
  }

  /** Every phase repeats the lookup, because an entry may be removed or moved between slices. */
  private int findAffectedEntry(int grantIndex) {
    int entry = link.entriesByGrantId.get(grantIds[grantIndex]);
    return entry != NONE && affectsDependents(entry) ? entry : NONE;
  }

  private int markNextEntry() {
    if (nextIndex == grantIds.length) {
      scanSlotLimit = results.getSlotLimit();
      startPhase(holder.prefersScan(markedEdgeCount) ? Phase.SCANNING : Phase.FOLLOWING);
      return 0;
    }
    long grantId = grantIds[nextIndex];
    int entry = link.entriesByGrantId.get(grantId);
    markEntry(grantId, entry);
    if (entry != NONE && affectsDependents(entry) && !holder.edges.edgesByEntry.isEmpty(entry)) {
      markedIndexes.add(nextIndex);
      markedEdgeCount += holder.entries.get(entry, Holder.EDGE_COUNT);
      markedEndpointMask |= holder.entries.getHandle(entry).getEndpointBit();
    }
    nextIndex++;
    return 1;
  }

  private int[] indexEntries() {
    var grantNumbers = new int[holder.entries.getSlotLimit()];
    for (int grantIndex : markedIndexes.toIntArray()) {
      int entry = findAffectedEntry(grantIndex);
      if (entry != NONE) {
        grantNumbers[entry] = grantIndex + 1;
      }
    }
    return grantNumbers;
  }

  private int scanNextResult() {
    if (grantNumbersByEntry == null) {
      grantNumbersByEntry = indexEntries();
      return markedIndexes.size();
    }
    if (nextIndex == scanSlotLimit) {
      startPhase(Phase.FINISHED);
      finishScan();
      return 0;
    }
    // Unaffected results with many edges can make a scan the slower method.
    if (scanStepCount > markedEdgeCount) {
      startPhase(Phase.FOLLOWING);
      return 0;
    }
    int result = nextIndex++;
    int stepCount = 0;
    if (holder.grantor.isLive(result)
        && (holder.grantor.getEndpointMask(result) & markedEndpointMask) != 0
        && needsVisit(result)) {
      stepCount = visitFirstMarkedEdge(result, grantNumbersByEntry) / SCANNED_EDGES_PER_STEP;
      scanStepCount += stepCount;
    }
    return 1 + stepCount;
  }

  /** Returns the number of edges that precede the visited one. */
  private int visitFirstMarkedEdge(int result, int[] grantNumbers) {
    EdgeTable edges = holder.edges;
    int edgeCount = 0;
    for (int edge = results.get(result, Grantor.FIRST_EDGE);
        edge != NONE;
        edge = edges.get(edge, EdgeTable.NEXT_OF_RESULT), edgeCount++) {
      int entry = edges.findEntry(edge);
      int grantIndex =
          entry == NONE || entry >= grantNumbers.length ? NONE : grantNumbers[entry] - 1;
      if (grantIndex != NONE && findAffectedEntry(grantIndex) == entry) {
        visitEdge(edge, grantIndex);
        break;
      }
    }
    return edgeCount;
  }

  private int followNextEntry(int stepLimit) {
    if (nextIndex == markedIndexes.size()) {
      startPhase(Phase.FINISHED);
      return 0;
    }
    int grantIndex = markedIndexes.getInt(nextIndex);
    int entry = findAffectedEntry(grantIndex);
    int stepCount = entry == NONE ? 0 : followEdges(entry, grantIndex, stepLimit);
    if (stepCount == NONE) {
      return stepLimit;
    }
    nextIndex++;
    return Math.max(1, stepCount);
  }
}
