package dev.pulsecache.runtime.call;

/**
 * The pings of one link, of which at most one is outstanding. The link is stalled from when a ping
 * is overdue until one is answered in time. Event loop only.
 */
final class PingTracker {
  private enum State {
    IDLE,
    AWAITING_PONG,
    /** The pong is late enough to be reported, but calls stay on the link. */
    DELAYED,
    /** An overdue ping, or one that follows it, is outstanding. */
    STALLED,
    /** The last pong was overdue. */
    STALLED_IDLE
  }

  private enum Purpose {
    LINK_CHECK,
    /** An overdue pong also starts a search for the store's leader. */
    LEADER_CHECK
  }

  private State state = State.IDLE;
  private Purpose purpose = Purpose.LINK_CHECK;
  private long sentNs;
  private long lastRoundTripNs;

  boolean isOutstanding() {
    return state != State.IDLE && state != State.STALLED_IDLE;
  }

  boolean isDelayed() {
    return state == State.DELAYED || state == State.STALLED;
  }

  boolean isStalled() {
    return state == State.STALLED || state == State.STALLED_IDLE;
  }

  /** Returns the age of the outstanding ping, or 0. */
  long getAgeNs(long nowNs) {
    return isOutstanding() ? nowNs - sentNs : 0;
  }

  /** Returns the last round trip, or the age of the outstanding ping if that is greater. */
  long getRoundTripNs(long nowNs) {
    return Math.max(lastRoundTripNs, getAgeNs(nowNs));
  }

  void recordPing(long nowNs) {
    state = isStalled() ? State.STALLED : State.AWAITING_PONG;
    sentNs = nowNs;
  }

  /** Makes the outstanding ping, or else the next one, a check of the store's leader. */
  void beginLeaderCheck() {
    purpose = Purpose.LEADER_CHECK;
  }

  /** Returns true once if the pong of a leader check is overdue. */
  boolean pollFailedLeaderCheck() {
    if (purpose != Purpose.LEADER_CHECK || !isStalled()) {
      return false;
    }
    purpose = Purpose.LINK_CHECK;
    return true;
  }

  /** Returns the round trip. */
  long recordPong(long nowNs, long stallTimeoutNs) {
    lastRoundTripNs = nowNs - sentNs;
    purpose = Purpose.LINK_CHECK;
    state = isStalled() && lastRoundTripNs >= stallTimeoutNs ? State.STALLED_IDLE : State.IDLE;
    return lastRoundTripNs;
  }

  /** Applies the timeouts. Returns whether the outstanding ping has just become delayed. */
  boolean advance(long nowNs, long delayTimeoutNs, long stallTimeoutNs) {
    boolean wasDelayed = isDelayed();
    long ageNs = getAgeNs(nowNs);
    if (ageNs >= stallTimeoutNs) {
      state = State.STALLED;
    } else if (state == State.AWAITING_PONG && ageNs >= delayTimeoutNs) {
      state = State.DELAYED;
    }
    return isDelayed() && !wasDelayed;
  }
}
