package dev.pulsecache.protocol.manager;

import java.util.Arrays;
import java.util.Collection;

/**
 * R26: the lease limits of a manager's suspended results. They follow R5 and R6, but no late link
 * leaves their minimum. So a late link delays only its own dependents, and those only while its
 * lease has lapsed. See journal/secondary-leases.md.
 */
final class SecondaryLimits {
  private final Deadlines leaseLimits;
  private final long[] minDeadlinesNs = new long[Deadlines.HEIGHT_COUNT];

  /** The latest limits ever set. Callers may rely on one for a while after it was cancelled. */
  private final Deadlines maxLimits = new Deadlines();

  SecondaryLimits(Deadlines leaseLimits) {
    this.leaseLimits = leaseLimits;
  }

  /** Call it whenever the primary limits have been updated. */
  void raiseLimits(Collection<HolderLink> links) {
    Arrays.fill(minDeadlinesNs, Long.MAX_VALUE);
    for (HolderLink link : links) {
      if (link.boundsSecondaryLimits()) {
        Deadlines deadlines = link.lease.deadlines;
        for (int mask = deadlines.heightMask; mask != 0; mask &= mask - 1) {
          int height = Integer.numberOfTrailingZeros(mask);
          minDeadlinesNs[height] =
              Math.min(minDeadlinesNs[height], deadlines.getSecondaryNs(height));
        }
      }
    }
    long lowerDeadlineNs = Long.MAX_VALUE;
    for (int height = 0; height < Deadlines.HEIGHT_COUNT; height++) {
      long limitNs = Math.min(leaseLimits.getNs(height), lowerDeadlineNs);
      leaseLimits.raiseSecondary(height, limitNs);
      maxLimits.raise(height, limitNs, 0);
      lowerDeadlineNs = Math.min(lowerDeadlineNs, minDeadlinesNs[height]);
    }
  }

  /** R24: makes the suspended results from {@code minHeight} upwards unservable here. */
  void cancelLimits(int minHeight) {
    for (int height = minHeight; height < Deadlines.HEIGHT_COUNT; height++) {
      leaseLimits.cancelSecondary(height);
    }
  }

  /** Returns the secondary deadline that R6 requires of an input of a result of {@code height}. */
  long getMaxLimitNs(int height) {
    return maxLimits.getNs(height);
  }

  /** Like {@link #getMaxLimitNs}, for any result above {@code height}. */
  long getMaxLimitAboveNs(int height) {
    return maxLimits.getLatestAboveNs(height);
  }
}
