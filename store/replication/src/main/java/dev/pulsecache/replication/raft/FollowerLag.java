package dev.pulsecache.replication.raft;

import java.util.concurrent.TimeUnit;

/**
 * Tracks whether a follower keeps up with the leader's commits. A pong carries the commit index, so
 * a log that reaches it has everything that was committed before the ping was sent. Confined to the
 * event loop, except {@link #isCaughtUp}.
 */
final class FollowerLag {
  private static final long MAX_LAG_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long NO_TARGET = Long.MAX_VALUE;

  private volatile long caughtUpUntilNs = System.nanoTime();
  private boolean isMeasuring;
  private long pingTick;
  private long pingNs;
  private long targetIndex = NO_TARGET;

  boolean isCaughtUp() {
    return System.nanoTime() - caughtUpUntilNs < 0;
  }

  void recordPing(long tick) {
    if (!isMeasuring) {
      isMeasuring = true;
      pingTick = tick;
      pingNs = System.nanoTime();
    }
  }

  void recordLeaderPong(long tick, long commitIndex) {
    if (isMeasuring && tick >= pingTick) {
      targetIndex = Math.min(targetIndex, commitIndex);
    }
  }

  void recordLastIndex(long index) {
    if (index >= targetIndex) {
      caughtUpUntilNs = pingNs + MAX_LAG_NS;
      endMeasurement();
    }
  }

  void recordMissingSnapshot() {
    caughtUpUntilNs = System.nanoTime();
    endMeasurement();
  }

  void recordLeadership() {
    caughtUpUntilNs = System.nanoTime() + MAX_LAG_NS;
    endMeasurement();
  }

  private void endMeasurement() {
    isMeasuring = false;
    targetIndex = NO_TARGET;
  }
}
