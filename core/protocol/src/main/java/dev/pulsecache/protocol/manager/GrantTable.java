package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.GrantState.FREE;
import static dev.pulsecache.protocol.manager.GrantState.INVALIDATED;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;

/** The grants of one grantor, and the times at which unanswered invalidations lapse (R7). */
final class GrantTable extends StampedTable<GrantState> {
  static final int LINK = 1;
  static final int RESULT = 2;
  static final int PREVIOUS = 3;
  static final int NEXT = 4;
  private static final int TIMEOUT = 5;
  private static final int WIDTH = 6;
  static final int RECORD_BYTES = WIDTH * Integer.BYTES;

  /** Timeouts are stored in units of about 4 ms, modulo 2^32. */
  private static final int TIME_SHIFT = 22;

  /** Grants that are invalidated under one lease share a timeout, so this map stays small. */
  private final Int2IntOpenHashMap grantCountsByTimeout = new Int2IntOpenHashMap();

  GrantTable(Manager manager) {
    super(WIDTH, manager, GrantState.values());
  }

  long getId(int grant) {
    return ((long) getGeneration(grant) << Integer.SIZE) | grant;
  }

  /** Returns the grant that has {@code grantId} on link {@code linkId}, or {@link #NONE}. */
  int find(long grantId, int linkId) {
    int grant = (int) grantId;
    boolean exists =
        grant >= 0
            && grant < getSlotLimit()
            && getState(grant) != FREE
            && getId(grant) == grantId
            && get(grant, LINK) == linkId;
    return exists ? grant : NONE;
  }

  void markInvalidated(int grant, long timeoutNs) {
    int timeout = (int) (timeoutNs >> TIME_SHIFT);
    transitionTo(grant, INVALIDATED);
    set(grant, TIMEOUT, timeout);
    grantCountsByTimeout.addTo(timeout, 1);
  }

  boolean isInvalidated(int grant) {
    return getState(grant) == INVALIDATED;
  }

  boolean hasTimedOut(int grant, long nowNs) {
    return isInvalidated(grant) && hasPassed(get(grant, TIMEOUT), nowNs);
  }

  boolean hasAnyTimedOut(long nowNs) {
    for (IntIterator timeouts = grantCountsByTimeout.keySet().iterator(); timeouts.hasNext(); ) {
      if (hasPassed(timeouts.nextInt(), nowNs)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void free(int grant) {
    if (isInvalidated(grant) && grantCountsByTimeout.addTo(get(grant, TIMEOUT), -1) == 1) {
      grantCountsByTimeout.remove(get(grant, TIMEOUT));
    }
    super.free(grant);
  }

  private static boolean hasPassed(int timeout, long nowNs) {
    return (int) (nowNs >> TIME_SHIFT) - timeout > 0;
  }
}
