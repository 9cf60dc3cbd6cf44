package dev.pulsecache.protocol.origin;

/**
 * What an {@code OriginManager} needs from the replicated log of its term (R10). Callbacks run on
 * the manager's thread, and only on success. If a commit's outcome stays unknown, the replica steps
 * down.
 */
public interface OriginLog {
  /** Confirms leadership in this term with a quorum round that is sent after this call. */
  void checkLeadership(Runnable onConfirmed);

  /**
   * Commits {@code record} and applies it to the {@link OriginState}. Records commit in order. Like
   * a write, one that is logged in another term is a no-op.
   */
  void commitRecord(OriginRecord record, Runnable onApplied);

  /** Returns the state to which the log is applied. */
  OriginState getState();

  /** Returns this term's {@code StorePosition#termId}. */
  long getTermId();

  /** Returns this replica's {@link OriginRecord#valueVersion}. */
  long getValueVersion();

  /**
   * Returns a lower bound on the time since an earlier leader began its last successful {@link
   * #checkLeadership}, on the monotonic clocks of any members.
   */
  default long getPredecessorSilenceNs() {
    return 0;
  }

  /** Returns whether the log may lack committed entries, and so links of earlier leaders. */
  default boolean mayHaveLostEntries() {
    return false;
  }
}
