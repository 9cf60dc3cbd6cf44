package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.policy.ResendWindow;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * R16: sends the calls of a link's entries to the processes that now serve them. If a response has
 * the same content as the old entry, it takes over that entry's dependents. Entries with many
 * dependents go first.
 */
final class CallResender {
  /** Each pass takes the entries that have at least so many dependents. */
  private static final int[] MIN_DEPENDENT_COUNTS = {64, 8, 2, 0};

  private static final int MAX_SCAN_STEPS = 2048;

  /** After a reset of many links, each level of the call graph adds one retry delay: 320 ms. */
  private static final int MAX_RETRY_DOUBLINGS = 4;

  private static final long INITIAL_RETRY_DELAY_NS = 20_000_000;

  /**
   * After so many errors in a row, other than refusals and timeouts, a grantor that is leaving has
   * no successor worth waiting for.
   */
  private static final int MAX_CONSECUTIVE_ERROR_COUNT = 4;

  private static final int MAX_CONSECUTIVE_UNAVAILABLE_COUNT = 8;

  /** A write barrier is not among them, because it may be waiting for this very entry (R18). */
  private static final Set<UnsavedReason> TRANSIENT_REASONS =
      Set.of(UnsavedReason.ERROR, UnsavedReason.NOT_REQUESTED, UnsavedReason.LEASE_BEHIND);

  /** A callee that is short of memory may evict an input before every save. */
  private static final int MAX_INVALIDATED_RETRY_COUNT = 5;

  private static final long SENT = -1;

  private record Retry(long grantId, int attemptCount, long dueNs) {}

  /** A response that awaits a later lease on its link (R6). It keeps its slot in the window. */
  private record Candidate(long grantId, int attemptCount, CachedResponse response) {}

  private final CacheManager manager;
  private final Holder holder;
  private final HolderLink link;
  private final Migration migration;
  private final ResendWindow window = new ResendWindow();
  private final Queue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::dueNs));
  private final List<Candidate> candidates = new ArrayList<>();
  private final Long2IntOpenHashMap invalidatedCountsByGrantId = new Long2IntOpenHashMap(0);
  private long[] grantIds = {};
  private int passIndex = MIN_DEPENDENT_COUNTS.length;
  private int nextIndex;

  /** When the next entry must be sent to finish in the target duration. */
  private long nextDueNs;

  private long targetIntervalNs;
  private int consecutiveErrorCount;
  private int consecutiveUnavailableCount;
  private boolean wasLastCallSaved;

  CallResender(CacheManager manager, HolderLink link, Migration migration) {
    this.manager = manager;
    this.holder = manager.holder;
    this.link = link;
    this.migration = migration;
  }

  /**
   * Takes ownership of the ids of the entries to replace, in place of earlier ones.
   *
   * @param targetDurationNs the time in which to send them, unless a process is congested
   */
  void setEntries(long[] entryGrantIds, long targetDurationNs) {
    grantIds = entryGrantIds;
    passIndex = 0;
    nextIndex = 0;
    retries.clear();
    nextDueNs = manager.clock.getMonotonicNs();
    targetIntervalNs = targetDurationNs / Math.max(1, grantIds.length);
  }

  boolean isDone() {
    return (passIndex == MIN_DEPENDENT_COUNTS.length && window.isEmpty() && retries.isEmpty())
        || (!link.isClosed && consecutiveErrorCount >= MAX_CONSECUTIVE_ERROR_COUNT);
  }

  boolean isCalleeUnavailable() {
    return consecutiveUnavailableCount >= MAX_CONSECUTIVE_UNAVAILABLE_COUNT;
  }

  /** Sends what the window permits. Returns whether the next slice can send more. */
  boolean advance() {
    long nowNs = manager.clock.getMonotonicNs();
    candidates.removeIf(this::tryFinish);
    for (int step = 0; step < MAX_SCAN_STEPS; step++) {
      if (!window.isOpen(nowNs)) {
        return false;
      } else if (isRetryDue(nowNs)) {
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

  /** Retries follow a success, so that calls which keep failing do not starve the unsent ones. */
  private boolean isRetryDue(long nowNs) {
    return !retries.isEmpty()
        && retries.element().dueNs() <= nowNs
        && (wasLastCallSaved || passIndex == MIN_DEPENDENT_COUNTS.length);
  }

  private void scanEntry(int index, long nowNs) {
    long grantId = grantIds[index];
    int entry = grantId == SENT ? NONE : link.entriesByGrantId.get(grantId);
    if (entry != NONE
        && holder.entries.get(entry, Holder.EDGE_COUNT) >= MIN_DEPENDENT_COUNTS[passIndex]) {
      grantIds[index] = SENT;
      nextDueNs += targetIntervalNs;
      resendCall(grantId, 0, nowNs);
    }
  }

  private void resendCall(long grantId, int attemptCount, long nowNs) {
    int entry = findReplaceableEntry(grantId);
    if (entry == NONE || AggregateGrants.isGuard(holder.entries.getHandle(entry).endpoint)) {
      return;
    }
    if (holder.edges.edgesByEntry.isEmpty(entry)) {
      holder.replacer.releaseEntry(entry); // It could otherwise gain a dependent.
      return;
    }
    window.acquire();
    manager.resend(
        holder.entries.getHandle(entry).getKey(),
        holder.getRoutingHash(entry),
        outcome -> handleOutcome(grantId, attemptCount + 1, nowNs, outcome),
        () -> window.recordCongestion(nowNs, manager.clock.getMonotonicNs()));
  }

  private int findReplaceableEntry(long grantId) {
    int entry = link.entriesByGrantId.get(grantId);
    return entry != NONE && holder.replacer.isReplaceable(holder.entries.getHandle(entry))
        ? entry
        : NONE;
  }

  private void handleOutcome(long grantId, int attemptCount, long sentNs, Outcome outcome) {
    long nowNs = manager.clock.getMonotonicNs();
    if (outcome.status() != Status.OVERLOADED && outcome.status() != Status.OUTCOME_UNKNOWN) {
      consecutiveErrorCount = outcome.status().isCacheable() ? 0 : consecutiveErrorCount + 1;
    }
    consecutiveUnavailableCount =
        outcome.status() == Status.UNAVAILABLE ? consecutiveUnavailableCount + 1 : 0;
    wasLastCallSaved = outcome instanceof CachedResponse response && !isSuspendedCall(response);
    if (wasLastCallSaved && outcome instanceof CachedResponse response) {
      window.recordAnswer(sentNs, nowNs, /* isBehindSchedule= */ nowNs > nextDueNs);
      var candidate = new Candidate(grantId, attemptCount, response);
      if (!tryFinish(candidate)) {
        candidates.add(candidate);
      }
      return;
    }
    window.release();
    int entry = findReplaceableEntry(grantId);
    UnsavedReason reason =
        outcome instanceof Outcome.Unsaved unsaved ? unsaved.reason() : UnsavedReason.LEASE_BEHIND;
    // A removed grantor's response must not wait for a successor that may never save its own.
    boolean isDistrustedAnswer = reason == UnsavedReason.ERROR && outcome.status().isCacheable();
    if ((TRANSIENT_REASONS.contains(reason)
            && !(isDistrustedAnswer && migration.hasDurationLimit()))
        || (reason == UnsavedReason.INVALIDATED
            && invalidatedCountsByGrantId.addTo(grantId, 1) < MAX_INVALIDATED_RETRY_COUNT)) {
      window.recordFailure(nowNs);
      scheduleRetry(grantId, attemptCount);
    } else if (entry != NONE) {
      holder.replacer.releaseEntry(entry);
    }
  }

  /** Such a response replaces nothing, so it must not open the window (R26). */
  private static boolean isSuspendedCall(CachedResponse response) {
    return !response.isFromStore() && response.isValid() && !response.isActive();
  }

  /** Replaces or releases the old entry. Returns false if the response's lease is still behind. */
  private boolean tryFinish(Candidate candidate) {
    int entry = findReplaceableEntry(candidate.grantId());
    if (!migration.isStopped()
        && entry != NONE
        && !holder.replacer.tryReplace(holder.entries.getHandle(entry), candidate.response())) {
      return false;
    }
    window.release();
    if (findReplaceableEntry(candidate.grantId()) != NONE) {
      scheduleRetry(candidate.grantId(), candidate.attemptCount()); // The response became unusable.
    }
    return true;
  }

  private void scheduleRetry(long grantId, int attemptCount) {
    long delayNs = INITIAL_RETRY_DELAY_NS << Math.min(attemptCount - 1, MAX_RETRY_DOUBLINGS);
    retries.add(new Retry(grantId, attemptCount, manager.clock.getMonotonicNs() + delayNs));
  }
}
