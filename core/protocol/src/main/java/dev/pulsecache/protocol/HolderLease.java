package dev.pulsecache.protocol;

import org.jspecify.annotations.Nullable;

/** The lease of one link, as its holder sees it (R5, R6, R9). */
final class HolderLease {
  /** The time for which a migration runs in any case, as a divisor of the lease duration. */
  private static final int MIN_RECOVERY_DIVISOR = 20;

  /** The part of the lease that is left for revoking, and for renewals to reach every caller. */
  private static final int REVOCATION_MARGIN_DIVISOR = 5;

  enum State {
    /** No read has asked for a save, or none since the link was last idle. */
    UNLEASED,
    AWAITING_LEASE,
    CURRENT,
    /** Not renewed, because the manager is idle. It holds back the lease limits (R19). */
    SUSPENDED,
    /** Late or closed. It holds back the lease limits while its entries migrate. */
    RECOVERING,
    /** It holds back the lease limits until the remaining dependents are revoked. */
    REVOKING,
    LATE;

    boolean canTransitionTo(State next) {
      return switch (this) {
        case UNLEASED -> next == AWAITING_LEASE;
        case AWAITING_LEASE, LATE -> next == CURRENT || next == LATE;
        case CURRENT -> next != AWAITING_LEASE && next != CURRENT && next != LATE;
        case SUSPENDED -> next == CURRENT || next == REVOKING;
        case RECOVERING -> next == CURRENT || next == REVOKING;
        case REVOKING -> next == LATE;
      };
    }
  }

  final Deadlines deadlines = new Deadlines();

  private final Manager manager;
  private State state = State.UNLEASED;
  private long stateStartNs;
  private long graceEndNs = Long.MIN_VALUE;
  private long durationNs;
  private @Nullable StorePosition position;

  HolderLease(Manager manager) {
    this.manager = manager;
  }

  State getState() {
    return state;
  }

  void transitionTo(State next) {
    if (!state.canTransitionTo(next)) {
      throw new IllegalStateException("a lease cannot change from " + state + " to " + next);
    }
    stateStartNs = manager.clock.getMonotonicNs();
    if (state == State.SUSPENDED) {
      graceEndNs = stateStartNs + manager.settings.linkTimeoutNs();
    }
    state = next;
  }

  /** Returns the grantor's lease duration, or 0 before its first lease. */
  long getDurationNs() {
    return durationNs;
  }

  /** Returns the position at which the link's entries are known to hold, if it is an origin's. */
  @Nullable StorePosition getPosition() {
    return position;
  }

  static boolean isWellFormed(Frame.Lease lease) {
    return (lease.heightMask() >>> Deadlines.HEIGHT_COUNT) == 0
        && lease.leaseDurationNs() > 0
        && lease.deadlinesNs().length == Integer.bitCount(lease.heightMask())
        && lease.rounds().length == lease.deadlinesNs().length;
  }

  /**
   * Returns whether this link may be the one that sets a lease limit, so that a renewal raises it.
   */
  boolean mayBeEarliest(long[] minDeadlinesNs) {
    for (int mask = deadlines.heightMask; mask != 0; mask &= mask - 1) {
      int height = Integer.numberOfTrailingZeros(mask);
      if (deadlines.getNs(height) <= minDeadlinesNs[height]) {
        return true;
      }
    }
    return false;
  }

  void extend(Frame.Lease lease) {
    durationNs = lease.leaseDurationNs();
    position = lease.position();
    for (int mask = lease.heightMask(), index = 0; mask != 0; mask &= mask - 1, index++) {
      int height = Integer.numberOfTrailingZeros(mask);
      deadlines.raise(height, lease.deadlinesNs()[index], lease.rounds()[index]);
    }
  }

  /** Returns whether the link is in R5's minimum. */
  boolean boundsLeaseLimits() {
    return acceptsDependents() || state == State.REVOKING;
  }

  boolean acceptsDependents() {
    return state == State.CURRENT || state == State.SUSPENDED || state == State.RECOVERING;
  }

  /**
   * R6: returns whether a result with this lease limit may depend on an entry of {@code height}.
   */
  boolean coversLimit(int height, long leaseLimitNs) {
    if (state == State.RECOVERING && deadlines.getNs(0) <= manager.grantor.lastTickNs) {
      return false;
    }
    return acceptsDependents() && deadlines.getNs(height) >= leaseLimitNs;
  }

  /** R9. The timeout scales with the grantor's lease, whose renewals may be less frequent. */
  boolean isOnTime(long nowNs) {
    LeaseSettings settings = manager.settings;
    double requiredShare = 1 - (double) settings.linkTimeoutNs() / settings.leaseDurationNs();
    return nowNs < graceEndNs || deadlines.getNs(0) >= nowNs + (long) (durationNs * requiredShare);
  }

  /** Returns whether a renewal is overdue. False for a peer that never sent a lease. */
  boolean isOverdue() {
    return state == State.RECOVERING || state == State.REVOKING || state == State.LATE;
  }

  boolean isLate() {
    return isOverdue()
        || (state == State.AWAITING_LEASE
            && manager.clock.getMonotonicNs() - stateStartNs > manager.settings.linkTimeoutNs());
  }

  /** Returns whether holding back the lease limits any longer would stop unrelated hits. */
  boolean hasRecoveryTimedOut(long nowNs) {
    if (position != null) {
      // Most results depend on every shard, so they lapse until its leader is back.
      return nowNs - stateStartNs > manager.retentionNs;
    }
    long deadlineNs = deadlines.getNs(0);
    for (int mask = deadlines.heightMask; mask != 0; mask &= mask - 1) {
      deadlineNs = Math.min(deadlineNs, deadlines.getNs(Integer.numberOfTrailingZeros(mask)));
    }
    return nowNs >= graceEndNs
        && nowNs - stateStartNs > durationNs / MIN_RECOVERY_DIVISOR
        && deadlineNs < nowNs + durationNs / REVOCATION_MARGIN_DIVISOR;
  }

  boolean isOfLaterTerm(HolderLease other) {
    return position != null
        && other.position != null
        && position.termId() > other.position.termId();
  }

  /**
   * R17: returns whether entries may move here from {@code old}, whose deadline hits may still use.
   */
  boolean canSucceed(HolderLease old) {
    return position != null && coversLimit(0, old.deadlines.getNs(0));
  }
}
