package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A deadline and a round number per height: the lease limits of a manager, or the lease of a link
 * (R5). Deadlines start expired and never decrease.
 */
final class Deadlines {
  static final int MAX_HEIGHT = Frame.MAX_HEIGHT;
  static final int HEIGHT_COUNT = MAX_HEIGHT + 1;
  static final long EXPIRED = Long.MIN_VALUE;

  private static final int USED_INDEX = HEIGHT_COUNT;

  /** Read by hits on any thread. A last element is nonzero after a use (R19). */
  final AtomicLongArray timesNs = new AtomicLongArray(HEIGHT_COUNT + 1);

  final long[] rounds = new long[HEIGHT_COUNT];

  /** Bit h is set if height h is in use. */
  int heightMask;

  Deadlines() {
    for (int height = 0; height < HEIGHT_COUNT; height++) {
      timesNs.setPlain(height, EXPIRED);
    }
  }

  long getNs(int height) {
    return timesNs.getPlain(height);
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
