package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A deadline and a round number per height: the lease limits of a manager, or the lease of a link
 * (R5). Deadlines start expired and never decrease. Each height also has a secondary deadline, for
 * suspended records (R26), which only an exit cancels.
 */
final class Deadlines {
  static final int MAX_HEIGHT = Frame.MAX_HEIGHT;
  static final int HEIGHT_COUNT = MAX_HEIGHT + 1;
  static final long EXPIRED = Long.MIN_VALUE;

  static final int SECONDARY_OFFSET = HEIGHT_COUNT;
  private static final int USED_INDEX = 2 * HEIGHT_COUNT;

  /** Read by hits on any thread. A last element is nonzero after a use (R19). */
  final AtomicLongArray timesNs = new AtomicLongArray(USED_INDEX + 1);

  final long[] rounds = new long[HEIGHT_COUNT];

  /** Bit h is set if height h is in use. */
  int heightMask;

  Deadlines() {
    for (int index = 0; index < USED_INDEX; index++) {
      timesNs.setPlain(index, EXPIRED);
    }
  }

  long getNs(int height) {
    return timesNs.getPlain(height);
  }

  long getSecondaryNs(int height) {
    return timesNs.getPlain(SECONDARY_OFFSET + height);
  }

  void raiseSecondary(int height, long timeNs) {
    if (timeNs > getSecondaryNs(height)) {
      timesNs.set(SECONDARY_OFFSET + height, timeNs);
    }
  }

  void cancelSecondary(int height) {
    timesNs.set(SECONDARY_OFFSET + height, EXPIRED);
  }

  /** Returns the latest deadline of any height above {@code height}. */
  long getLatestAboveNs(int height) {
    long latestNs = EXPIRED;
    for (int above = height + 1; above < HEIGHT_COUNT; above++) {
      latestNs = Math.max(latestNs, getNs(above));
    }
    return latestNs;
  }

  /** Thread-safe. It writes only after a poll, so hits do not contend. */
  static void markUsed(AtomicLongArray timesNs) {
    if (timesNs.getOpaque(USED_INDEX) == 0) {
      timesNs.setOpaque(USED_INDEX, 1);
    }
  }

  /** Returns whether {@link #markUsed} has been called since the last poll. */
  boolean pollUsed() {
    return timesNs.getAndSet(USED_INDEX, 0) != 0;
  }

  boolean hasHeight(int height) {
    return (heightMask & (1 << height)) != 0;
  }

  void addHeight(int height) {
    heightMask |= 1 << height;
  }

  void raise(int height, long timeNs, long round) {
    if (timeNs > getNs(height)) {
      timesNs.set(height, timeNs);
    }
    rounds[height] = round;
  }
}
