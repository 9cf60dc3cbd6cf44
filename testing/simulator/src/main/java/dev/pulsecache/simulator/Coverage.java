package dev.pulsecache.simulator;

import dev.pulsecache.protocol.UnsavedReason;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Counts the paths that simulations reached, the faults injected and the reasons for not saving.
 */
final class Coverage {
  enum Path {
    ENTRY_HIT,
    RESULT_HIT,
    HIT_AT_HEIGHT_11,
    HIT_AFTER_RENEWAL,
    ENTRY_HIT_AFTER_OUTAGE,
    COALESCED_READ,
    EXTERNAL_READ,
    SAVED_SCAN,
    TRUNCATED_PAGE,
    SAVED_ABSENT_KEY,
    SAVED_WITH_EXPIRY,
    SAVED_WITH_GUARD,
    SAVED_WITH_FOUR_GUARDS,
    CAUGHT_ERROR,
    DISCARDED_SAVED_RESPONSE,
    /** A commit made a valid response stale, so that only its lapsed lease prevented a hit. */
    COMMIT_PROTECTED_BY_LEASE,
    COMMIT,
    MULTI_KEY_COMMIT,
    ABORTED_BARRIER,
    IN_DOUBT_PROPOSAL_COMMITTED,
    IN_DOUBT_PROPOSAL_LOST,
    READ_AT_DEPOSED_LEADER,
    COMPLETED_HANDOVER,
    COMPLETED_DRAIN,
    UNFINISHED_SLICE,
    MANAGER_EXCEPTION,
    EVICTION,
    TIMED_OUT_GRANT,
    LATE_LINK,
    ENDED_LEASE,
    MIGRATED_ENTRY,
    RECLAIM,
    SUSPENDED_RESULT,
    SUSPEND_FRAME,
    RESUME_FRAME,
    SAVED_WHILE_SUSPENDED,
    RESUMED_BY_LEASE,
    RESUMED_BY_MIGRATION,
    REVOKED_WHILE_SUSPENDED,
    /** A response that had been stale became servable again, after a write restored its input. */
    SERVABLE_AFTER_REVERTED_WRITE,
    VERSION_1_LINK,
    VERSION_2_LINK,
    EXIT_QUERY_ABOUT_LIVE_PROCESS,
    CONFIRMED_SUSPENSION,
    CONFIRMED_FENCE,
    RELEASE_BY_WITNESS,
    PINGED_HOLDER,
    COMMIT_BEFORE_INHERITED_WAIT,
    RERUN,
    UNCHANGED_RERUN,
    RERUN_ABOVE_HEIGHT_1,
    HIT_AFTER_HEALING,
    SURVIVING_RESULT
  }

  private final Map<Enum<?>, long[]> counts = new HashMap<>();

  static List<Enum<?>> getCounters() {
    return Stream.<Enum<?>[]>of(
            Path.values(),
            RandomFaultInjector.Fault.values(),
            OutageInjector.Outage.values(),
            UnsavedReason.values())
        .flatMap(Stream::of)
        // Only integrations report untracked inputs.
        .filter(counter -> !(counter instanceof UnsavedReason reason && reason.isUntrackedInput()))
        .toList();
  }

  void increment(Enum<?> counter) {
    add(counter, 1);
  }

  void incrementIf(boolean condition, Enum<?> counter) {
    if (condition) {
      increment(counter);
    }
  }

  void add(Enum<?> counter, long count) {
    counts.computeIfAbsent(counter, _ -> new long[1])[0] += count;
  }

  void addAll(Coverage other) {
    other.counts.forEach((counter, count) -> add(counter, count[0]));
  }

  long getCount(Enum<?> counter) {
    return counts.getOrDefault(counter, new long[1])[0];
  }
}
