package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.StorePosition;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The lease of one link, as its holder sees it (R5, R6, R9). */
final class HolderLease {
  // These times are multiples of the link timeout, so that a longer lease does not stretch them.

  /**
   * A late link is never suspended sooner. A process that was paused reads its leases meanwhile.
   */
  private static final double MIN_RECOVERY_FACTOR = 0.1;

  /** The end of a lease that is left for suspending, and for renewals to reach every caller. */
  private static final double SUSPENSION_MARGIN_FACTOR = 0.4;

  /** How long a link may stay lapsed while a renewal is expected. */
  private static final double MAX_LAPSE_FACTOR = 0.4;

  /** The longest gap between the leases of a grantor that is merely slow. */
  private static final double MAX_ARRIVAL_GAP_FACTOR = 1.5;

  /** A link is unstable for this long after it has rejoined. */
  private static final double UNSTABLE_FACTOR = 10;

  /** How much shorter than its predecessor's a new link's lease may be without a delay (R6). */
  private static final double PROJECTION_MARGIN_FACTOR = 0.1;

  enum State {
    /** No read has asked for a save, or none since the link was last idle. */
    UNLEASED,
    AWAITING_LEASE,
    CURRENT,
    /** Not renewed, because the manager is idle. It holds back the lease limits (R19). */
    IDLE,
    /** Late or closed. It holds back the lease limits for most of its lease. */
    RECOVERING,
    /** It holds back the lease limits until its dependents are suspended or revoked. */
    LEAVING,
    LATE;

    boolean canTransitionTo(State next) {
      return switch (this) {
        case UNLEASED -> next == AWAITING_LEASE;
        case AWAITING_LEASE, LATE -> next == CURRENT || next == LATE;
        case CURRENT -> next != AWAITING_LEASE && next != CURRENT && next != LATE;
        case IDLE -> next == CURRENT || next == LEAVING;
        case RECOVERING -> next == CURRENT || next == LEAVING;
        case LEAVING -> next == LATE;
      };
    }
  }

  final Deadlines deadlines = new Deadlines();

  private final CacheManager manager;

  /** Per height, the most time that any lease has had left. The last ones may have been late. */
  private final long[] maxRemainingNs = new long[Deadlines.HEIGHT_COUNT];

  private State state = State.UNLEASED;
  private long stateStartNs;
  private long graceEndNs = Long.MIN_VALUE;
  private long durationNs;
  private long linkTimeoutNs;

  /** The height-0 deadline of the last lease, which may still wait for the link's earlier tasks. */
  private long receivedDeadlineNs = Deadlines.EXPIRED;

  private long receivedMinDeadlineNs = Deadlines.EXPIRED;
  private boolean isInOtherZone;
  private boolean isStallExcused;
  private long lastArrivalNs;
  private long lastLateNs;
  private long outageEndNs = Long.MIN_VALUE;
  private long unstableEndNs = Long.MIN_VALUE;
  private @Nullable StorePosition position;

  HolderLease(CacheManager manager) {
    this.manager = manager;
  }

  State getState() {
    return state;
  }

  long getStateStartNs() {
    return stateStartNs;
  }

  void transitionTo(State next) {
    if (!state.canTransitionTo(next)) {
      throw new IllegalStateException("a lease cannot change from " + state + " to " + next);
    }
    stateStartNs = manager.clock.getMonotonicNs();
    if (state == State.IDLE) {
      graceEndNs = stateStartNs + manager.settings.linkTimeoutNs();
    }
    if (next == State.RECOVERING) {
      outageEndNs = stateStartNs + LeaseSettings.SHARD_OUTAGE_TIMEOUT_NS;
    }
    state = next;
  }

  /**
   * R9: gives a current link as long to be renewed as this process has just stalled. Its grantor
   * has withheld its leases meanwhile, and needs a round trip to resume them. A link gets this time
   * once per lease, so that repeated stalls do not hide a failure.
   */
  void excuseStall(long stallNs, long nowNs) {
    if (state == State.CURRENT && !isStallExcused) {
      isStallExcused = true;
      graceEndNs = Math.max(graceEndNs, nowNs + Math.min(stallNs, scaleTimeoutNs(1)));
    }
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
        && (lease.heightMask() & 1) == 1
        && lease.leaseDurationNs() > 0
        && lease.deadlinesNs().length == Integer.bitCount(lease.heightMask())
        && lease.rounds().length == lease.deadlinesNs().length
        && (lease.secondaryDeadlinesNs() == null
            || lease.secondaryDeadlinesNs().length == lease.deadlinesNs().length);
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

  /**
   * R9: an instance of another zone is also late when any of its heights has lapsed. Its delay may
   * be that of its whole zone, and must not stop the hits of this one.
   */
  void setGrantorZone(String zoneName) {
    isInOtherZone = manager.isOtherZone(zoneName);
  }

  /** Call it when {@code lease} arrives. A backlog at the holder does not make a link late. */
  void recordArrival(Frame.Lease lease, long nowNs) {
    if (!canJoin(nowNs)) {
      lastLateNs = nowNs;
    }
    receivedMinDeadlineNs = Arrays.stream(lease.deadlinesNs()).min().orElseThrow();
    receivedDeadlineNs = Math.max(receivedDeadlineNs, lease.deadlinesNs()[0]);
    lastArrivalNs = nowNs;
    isStallExcused = false;
  }

  /**
   * Returns whether a store leader's leases still arrive, however late. A service is not awaited:
   * its lapse would stop the hits of all callers, and other instances can take its calls.
   */
  boolean isOriginRenewing(long nowNs) {
    return position != null && nowNs - lastArrivalNs < scaleTimeoutNs(MAX_ARRIVAL_GAP_FACTOR);
  }

  private long scaleTimeoutNs(double factor) {
    return (long) (factor * linkTimeoutNs);
  }

  void extend(Frame.Lease lease) {
    durationNs = lease.leaseDurationNs();
    linkTimeoutNs = manager.settings.getLinkTimeoutNs(durationNs);
    position = lease.position();
    if (position != null) {
      deadlines.addHeight(0); // R6 must hold before the first entry is reclaimed (R17).
    }
    // An origin suspends nothing.
    long[] secondaryNs = position == null ? lease.secondaryDeadlinesNs() : lease.deadlinesNs();
    long nowNs = manager.clock.getMonotonicNs();
    for (int mask = lease.heightMask(), index = 0; mask != 0; mask &= mask - 1, index++) {
      int height = Integer.numberOfTrailingZeros(mask);
      long remainingNs = Math.max(nowNs, lease.deadlinesNs()[index]) - nowNs;
      maxRemainingNs[height] = Math.max(maxRemainingNs[height], remainingNs);
      deadlines.raise(height, lease.deadlinesNs()[index], lease.rounds()[index]);
      if (secondaryNs != null) {
        deadlines.raiseSecondary(height, secondaryNs[index]);
      }
    }
  }

  /**
   * R16: returns a deadline that a successor of this closed link will probably reach in the round
   * that began at {@code roundStartNs}. It always outlasts that round by the suspension margin.
   */
  long projectDeadlineNs(int height, long roundStartNs) {
    LeaseSettings settings = manager.settings;
    long minDurationNs =
        settings.getRenewalTimeoutNs()
            + (long) (SUSPENSION_MARGIN_FACTOR * settings.linkTimeoutNs());
    long expectedDurationNs = maxRemainingNs[height] - scaleTimeoutNs(PROJECTION_MARGIN_FACTOR);
    return roundStartNs + Math.max(minDurationNs, expectedDurationNs);
  }

  /** Returns whether the link is in R5's minimum. */
  boolean boundsLeaseLimits() {
    return acceptsDependents() || state == State.LEAVING;
  }

  boolean acceptsDependents() {
    return state == State.CURRENT || state == State.IDLE || state == State.RECOVERING;
  }

  /**
   * R6: returns whether a result with this lease limit may depend on an entry of {@code height}.
   */
  boolean coversLimit(int height, long leaseLimitNs) {
    return acceptsDependents() && deadlines.getNs(height) >= leaseLimitNs;
  }

  /** R6, for a dependent of any height. */
  boolean coversAllLimits(int height) {
    return coversLimit(height, manager.leaseLimits.getLatestAboveNs(height));
  }

  /** R20: returns whether R6 holds for every entry of the link and every possible dependent. */
  boolean canResume() {
    return IntStream.range(0, Deadlines.HEIGHT_COUNT)
        .filter(deadlines::hasHeight)
        .allMatch(this::coversAllLimits);
  }

  /**
   * R9: returns whether the lease is long enough for the link to enter R5's minimum. A store
   * leader's must outlast the margin for a suspension, unless {@link #isSlowLeaderAwaited} holds.
   */
  boolean canJoin(long nowNs) {
    long marginNs = isSlowLeaderAwaited() ? 0 : scaleTimeoutNs(SUSPENSION_MARGIN_FACTOR);
    return position == null ? isOnTime(nowNs) : receivedDeadlineNs > nowNs + marginNs;
  }

  /**
   * R9: returns whether a slow store leader may delay all results. Around a wide outage, its
   * dependents would miss while suspended, because failed links hold back the secondary limits.
   */
  boolean isSlowLeaderAwaited() {
    return manager.shardOutages.hasRecentWideOutage(
        manager.clock.getMonotonicNs(), manager.retentionNs);
  }

  /**
   * R20: returns whether joining would hold back a lease limit that has passed. An instance that
   * has resumed renews height 0 at once, and the others only when it has caught up.
   */
  boolean hasLapsedHeight(long nowNs) {
    return receivedMinDeadlineNs <= nowNs;
  }

  /**
   * R20: returns whether a suspended link may enter R5's minimum again. It must have been on time
   * for a link timeout, unless it has been stable and will still be on time at its next renewal.
   */
  boolean tryRejoin(long nowNs) {
    boolean canRejoin = hasStayedOnTime(nowNs) || (nowNs >= unstableEndNs && isPrompt(nowNs));
    if (canRejoin) {
      unstableEndNs = nowNs + scaleTimeoutNs(UNSTABLE_FACTOR);
    }
    return canRejoin;
  }

  /** R9: returns whether a late link is current again. A slow service's link must not alternate. */
  boolean hasRecovered(long nowNs) {
    return isOnTime(nowNs) && (hasStayedOnTime(nowNs) || isPrompt(nowNs));
  }

  private boolean hasStayedOnTime(long nowNs) {
    return canJoin(nowNs) && nowNs - lastLateNs >= scaleTimeoutNs(1);
  }

  /** Returns whether the link could still join at its next renewal. */
  private boolean isPrompt(long nowNs) {
    LeaseSettings settings = manager.settings;
    double renewalShare = (double) settings.getRenewalTimeoutNs() / settings.leaseDurationNs();
    return canJoin(nowNs + (long) (durationNs * renewalShare));
  }

  boolean isOnTime(long nowNs) {
    return nowNs < graceEndNs
        || (receivedDeadlineNs >= nowNs + durationNs - scaleTimeoutNs(1)
            && !(isInOtherZone && hasLapsedHeight(nowNs)));
  }

  /** Returns whether a renewal is overdue. False for a peer that never sent a lease. */
  boolean isOverdue() {
    return state == State.RECOVERING || state == State.LEAVING || state == State.LATE;
  }

  /** R23: returns whether the link became late or closed less than a failover ago. */
  boolean isOutageRecent(long nowNs) {
    return nowNs < outageEndNs;
  }

  /** No other process can take the calls of a store leader whose leases still arrive. */
  boolean isLate() {
    if (state == State.CURRENT) {
      return false;
    }
    long nowNs = manager.clock.getMonotonicNs();
    return (isOverdue() && (position == null || nowNs - lastArrivalNs > scaleTimeoutNs(1)))
        || (state == State.AWAITING_LEASE
            && nowNs - stateStartNs > manager.settings.linkTimeoutNs());
  }

  /**
   * Returns whether holding back the lease limits any longer would stop unrelated hits.
   *
   * @param isLapseAnnounced whether a shard outage explains a lapse of the greater heights (R23)
   */
  boolean hasRecoveryTimedOut(long nowNs, boolean isRenewalExpected, boolean isLapseAnnounced) {
    long deadlineNs = deadlines.getNs(0);
    for (int mask = deadlines.heightMask; mask != 0; mask &= mask - 1) {
      deadlineNs = Math.min(deadlineNs, deadlines.getNs(Integer.numberOfTrailingZeros(mask)));
    }
    long marginNs =
        scaleTimeoutNs(isRenewalExpected ? -MAX_LAPSE_FACTOR : SUSPENSION_MARGIN_FACTOR);
    return nowNs >= graceEndNs
        && nowNs - stateStartNs > scaleTimeoutNs(MIN_RECOVERY_FACTOR)
        && (isLapseAnnounced ? receivedDeadlineNs : deadlineNs) < nowNs + marginNs;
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
    return position != null && coversLimit(0, old.deadlines.getNs(0)) && coversAllLimits(0);
  }
}
