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
      new LeaseSettings(4_000_000_000L, 500_000_000L, 1_000_000_000L, 2_000_000_000L, 0.01);

  private static final long MIN_RETENTION_NS = 30_000_000_000L;

  /** Returns the time after which a lease is renewed although no new round has arrived (R13). */
  long getRenewalTimeoutNs() {
    return leaseIntervalNs + leaseIntervalNs / 5;
  }

  /** Returns for how long a silent link stays open, and the entries of a closed one stay (R9). */
  public long getRetentionNs() {
    return Math.max(MIN_RETENTION_NS, 5 * leaseDurationNs);
  }

  /** Returns the time without a control frame after which a grantor stops renewing (R9). */
  long getSilenceTimeoutNs() {
    return Math.max(clockIntervalNs, leaseDurationNs) + linkTimeoutNs;
  }

  /** Returns the time without use after which a lease may end (R19). */
  public long getIdleTimeoutNs() {
    return 10 * linkTimeoutNs;
  }

  /**
   * Returns the greatest age of a clock sample. Drift over that age costs each level at most 1% of
   * the grantor's lease.
   */
  long getSampleIntervalNs(long grantorLeaseNs) {
    return Math.min(
        clockIntervalNs, (long) ((double) grantorLeaseNs * Math.min(1, 0.01 / maxClockDrift)));
  }

  /** Returns how often healthy links are examined. */
  long getScanIntervalNs() {
    return leaseIntervalNs / 5;
  }
}
