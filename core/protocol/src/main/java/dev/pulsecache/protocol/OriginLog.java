package dev.pulsecache.protocol;

/**
 * What an {@link OriginManager} needs from the replicated log of its term (R10). Callbacks run on
 * the manager's thread, and only on success. If a commit's outcome stays unknown, the replica steps
 * down.
 */
public interface OriginLog {
  /** Confirms leadership in this term with a quorum round that is sent after this call. */
  void checkLeadership(Runnable onConfirmed);

  /**
   * Commits the time for which a later leader must delay writes. The state machine keeps the last
   * such value (initially 0), in snapshots too. Like a write, the record is a no-op if it is logged
   * in another term.
   */
  void commitSuccessorWait(long waitNs, Runnable onApplied);
}
