package dev.pulsecache.protocol;

import static dev.pulsecache.protocol.RecordTable.NONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * R16: sends the calls of a link's entries to the processes that now serve them. If a response has
 * the same content as the old entry, it takes over that entry's dependents. Entries with many
 * dependents go first, because the time may not suffice for all.
 */
final class EntryReplacer {
  /** Each pass takes the entries that have at least so many dependents. */
  private static final int[] MIN_DEPENDENT_COUNTS = {64, 8, 2, 0};

  private static final int MAX_SCAN_STEPS = 2048;
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final long INITIAL_RETRY_DELAY_NS = 20_000_000;

  /**
   * After so many errors in a row, a grantor that is leaving has no successor worth waiting for.
   */
  private static final int MAX_CONSECUTIVE_ERROR_COUNT = 4;

  private static final long SENT = -1;

  private record Retry(long grantId, int attemptCount, long dueNs) {}

  /** A response that awaits a later lease on its link (R6). It keeps its slot in the window. */
  private record Candidate(long grantId, CachedResponse response) {}

  private final CacheManager manager;
  private final Holder holder;
  private final HolderLink link;
  private final Migration migration;
  private final ResendWindow window = new ResendWindow();
  private final Queue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::dueNs));
  private final List<Candidate> candidates = new ArrayList<>();
  private long[] grantIds = {};
  private int passIndex = MIN_DEPENDENT_COUNTS.length;
  private int nextIndex;
  private int consecutiveErrorCount;

  EntryReplacer(CacheManager manager, HolderLink link, Migration migration) {
    this.manager = manager;
    this.holder = manager.holder;
    this.link = link;
    this.migration = migration;
  }

  /** Takes ownership of the ids of the entries to replace. Called at most once. */
  void addEntries(long[] entryGrantIds) {
    grantIds = entryGrantIds;
    passIndex = 0;
  }

  boolean isDone() {
    return (passIndex == MIN_DEPENDENT_COUNTS.length && window.isEmpty() && retries.isEmpty())
        || (!link.isClosed && consecutiveErrorCount >= MAX_CONSECUTIVE_ERROR_COUNT);
  }

  /** Sends what the window permits. Returns whether the next slice can send more. */
  boolean advance() {
    long nowNs = manager.clock.getMonotonicNs();
    candidates.removeIf(this::tryFinish);
    for (int step = 0; step < MAX_SCAN_STEPS; step++) {
      if (!window.isOpen(nowNs)) {
        return false;
      } else if (!retries.isEmpty() && retries.element().dueNs() <= nowNs) {
        Retry retry = retries.remove();
        resendCall(retry.grantId(), retry.attemptCount(), nowNs);
      } else if (passIndex == MIN_DEPENDENT_COUNTS.length) {
        return false;
      } else if (nextIndex == grantIds.length) {
        passIndex++;
        nextIndex = 0;
      } else {
        scanEntry(nextIndex++, nowNs);
      }
    }
    return true;
  }

  private void scanEntry(int index, long nowNs) {
    long grantId = grantIds[index];
    int entry = grantId == SENT ? NONE : link.entriesByGrantId.get(grantId);
    if (entry != NONE
        && holder.entries.get(entry, Holder.EDGE_COUNT) >= MIN_DEPENDENT_COUNTS[passIndex]) {
      grantIds[index] = SENT;
      resendCall(grantId, 0, nowNs);
    }
  }

  private void resendCall(long grantId, int attemptCount, long nowNs) {
    int entry = findValidEntry(grantId);
    if (entry == NONE || Guards.isGuard(holder.entries.getHandle(entry).key)) {
      return;
    }
    if (holder.edges.edgesByEntry.isEmpty(entry)) {
      if (link.isEnding()) {
        releaseEntry(grantId); // It could otherwise gain a dependent that nothing migrates.
      }
      return;
    }
    window.acquire();
    manager.resend(
        holder.entries.getHandle(entry).key,
        holder.getRoutingHash(entry),
        outcome -> handleOutcome(grantId, attemptCount + 1, nowNs, outcome));
  }

  private int findValidEntry(long grantId) {
    int entry = link.entriesByGrantId.get(grantId);
    return entry != NONE && holder.entries.getHandle(entry).isValid() ? entry : NONE;
  }

  private void handleOutcome(long grantId, int attemptCount, long sentNs, Outcome outcome) {
    long nowNs = manager.clock.getMonotonicNs();
    if (outcome.status().isCacheable()) {
      consecutiveErrorCount = 0;
      window.recordAnswer(nowNs - sentNs);
    } else {
      consecutiveErrorCount++;
      window.recordFailure(nowNs);
    }
    if (outcome instanceof CachedResponse response) {
      var candidate = new Candidate(grantId, response);
      if (!tryFinish(candidate)) {
        candidates.add(candidate);
      }
      return;
    }
    window.release();
    if (attemptCount < MAX_ATTEMPT_COUNT) {
      retries.add(
          new Retry(grantId, attemptCount, nowNs + (INITIAL_RETRY_DELAY_NS << (attemptCount - 1))));
    }
  }

  /** Replaces or gives up the old entry. Returns false if the response's lease is still behind. */
  private boolean tryFinish(Candidate candidate) {
    CachedResponse response = candidate.response();
    int entry = findValidEntry(candidate.grantId());
    if (migration.isActive() && entry != NONE && response.isValid()) {
      HolderLink newLink = holder.getLink(response.slot);
      if (newLink.equals(link)) {
        return false; // No other process serves the call, so the window stays full.
      }
      if (isEquivalent(entry, response)) {
        if (!coversDependents(newLink, response)) {
          return false;
        }
        moveDependents(entry, response);
      }
      releaseEntry(candidate.grantId());
    }
    window.release();
    return true;
  }

  private boolean isEquivalent(int entry, CachedResponse response) {
    CachedResponse old = holder.entries.getHandle(entry);
    long addedEdgeCount =
        (long) holder.entries.get(entry, Holder.EDGE_COUNT) * response.guards.length;
    return holder.hasContent(entry, response)
        && response.height <= old.height
        && Expiry.isNoEarlier(response.expiry, old.expiry)
        && manager.budget.hasDependencyCapacity(addedEdgeCount * EdgeTable.RECORD_BYTES);
  }

  /** R6, for a dependent of any height. */
  private boolean coversDependents(HolderLink newLink, CachedResponse response) {
    long leaseLimitNs = manager.leaseLimits.getLatestAboveNs(response.height);
    return newLink.lease.coversLimit(response.height, leaseLimitNs)
        && Arrays.stream(response.guards)
            .allMatch(guard -> newLink.lease.coversLimit(guard.height, leaseLimitNs));
  }

  /** A dependent that is already revoked stays with the old entry, which waits for it (R3). */
  private void moveDependents(int entry, CachedResponse response) {
    holder.visitLiveDependents(
        entry,
        edge -> {
          int result = holder.edges.get(edge, EdgeTable.RESULT);
          holder.edges.move(edge, response.slot);
          for (CachedResponse guard : response.guards) {
            holder.edges.add(result, guard.slot);
          }
          manager.grantor.countAddedEdges(result, response.guards.length);
        });
    holder.migratedEntryCount++;
  }

  private void releaseEntry(long grantId) {
    // At once, so that no save adds a dependent before the task runs.
    holder.entries.transitionTo(link.entriesByGrantId.get(grantId), EntryState.RELEASING);
    link.scheduleRevocation(new long[] {grantId}, RevocationTask.Mode.RELEASE);
  }
}
