package dev.pulsecache.bench.load;

/**
 * The share of a zone's users that a load balancer sends to it after an outage. It rises once a
 * second, unless the zone fails more of its requests than all zones together do. Not thread-safe.
 * See journal/zone-return.md.
 */
final class ZoneRamp {
  /** After an outage of this length, a zone may be cold. */
  private static final long MIN_COLD_OUTAGE_NS = 3 * RunClock.SECOND_NS;

  /** The level from which the zone has all of its users. */
  private static final int FULL_LEVEL = 30;

  /** The level that ends the ramp. Later failures move no user to a cold cache. */
  private static final int FINAL_LEVEL = 45;

  /** The change of the level if the zone fails more than the others, or less. Otherwise it is 1. */
  private static final int LARGE_STEP = 3;

  private static final double FAILURE_SHARE_TOLERANCE = 0.001;

  private int level = FINAL_LEVEL;
  private long lastReadyNs;

  double getUserShare() {
    return Math.min(1, (double) level / FULL_LEVEL);
  }

  void recordReadiness(boolean hasReadyGateway, long nowNs) {
    if (hasReadyGateway) {
      lastReadyNs = nowNs;
    } else if (nowNs - lastReadyNs >= MIN_COLD_OUTAGE_NS) {
      level = 0;
    }
  }

  /**
   * Takes the figures of one second.
   *
   * @param excessFailureShare the zone's share of failed requests, less that of all zones
   * @param readyShare of its gateways. The first ready ones cannot prove the whole zone.
   */
  void updateLevel(double excessFailureShare, double readyShare) {
    if (level < FINAL_LEVEL) {
      int step =
          excessFailureShare > FAILURE_SHARE_TOLERANCE
              ? -LARGE_STEP
              : excessFailureShare < -FAILURE_SHARE_TOLERANCE ? LARGE_STEP : 1;
      int maxLevel = Math.min(FINAL_LEVEL, (int) (2 * FULL_LEVEL * readyShare));
      level = Math.clamp(level + step, 0, maxLevel);
    }
  }
}
