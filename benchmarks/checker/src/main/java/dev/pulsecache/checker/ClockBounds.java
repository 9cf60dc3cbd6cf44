package dev.pulsecache.checker;

/**
 * Maps a generator's clock readings to bounds on a reference clock that all generators share. Both
 * functions are nondecreasing.
 */
public interface ClockBounds {
  /** The bounds of the reference clock itself. */
  ClockBounds EXACT =
      new ClockBounds() {
        @Override
        public long toEarliestNs(long localNs) {
          return localNs;
        }

        @Override
        public long toLatestNs(long localNs) {
          return localNs;
        }
      };

  long toEarliestNs(long localNs);

  long toLatestNs(long localNs);
}
