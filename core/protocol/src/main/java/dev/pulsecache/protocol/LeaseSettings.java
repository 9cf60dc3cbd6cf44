package dev.pulsecache.protocol;

/**
 * Lease timing. Processes of one cluster may use different values.
 *
 * @param maxClockDrift the greatest relative difference between the rates of any two clocks
 */
public record LeaseSettings(
    long leaseDurationNs,
    long leaseIntervalNs,
    long linkTimeoutNs,
    long clockIntervalNs,
    double maxClockDrift) {
  public static final LeaseSettings DEFAULT =
      new LeaseSettings(2_000_000_000L, 500_000_000L, 1_000_000_000L, 1_000_000_000L, 0.01);

  /** Returns the time after which a lease is renewed although no new round has arrived (R13). */
  long getRenewalTimeoutNs() {
    return leaseIntervalNs + leaseIntervalNs / 5;
  }

  /** Returns the time without a control frame after which a leased link is closed (R9). */
  long getSilenceTimeoutNs() {
    return clockIntervalNs + linkTimeoutNs;
  }
}
