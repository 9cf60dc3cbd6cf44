package dev.pulsecache.runtime.admission;

import dev.pulsecache.api.Criticality;

/**
 * How much congestion the requests of one criticality accept before some are refused.
 *
 * @param delayFactor multiplies every bound on their delay
 * @param delayedShare the share of delayed requests at which their limit settles
 */
record Tolerance(int delayFactor, double delayedShare) {
  private static final Tolerance LOW = new Tolerance(1, 0.1);
  private static final Tolerance NORMAL = new Tolerance(1, 0.4);
  private static final Tolerance HIGH = new Tolerance(4, 0.4);
  private static final Tolerance CRITICAL = new Tolerance(12, 0.4);

  static Tolerance of(Criticality criticality) {
    return switch (criticality) {
      case LOW -> Tolerance.LOW;
      case NORMAL -> Tolerance.NORMAL;
      case HIGH -> Tolerance.HIGH;
      case CRITICAL -> Tolerance.CRITICAL;
    };
  }
}
