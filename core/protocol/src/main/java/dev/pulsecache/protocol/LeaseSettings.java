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
  /** See journal/short-leases.md. */
  public static final LeaseSettings DEFAULT =
      new LeaseSettings(1_100_000_000L, 400_000_000L, 650_000_000L, 1_100_000_000L, 0.01);

  /** The default of cluster version 1, whose processes may be peers or predecessors. */
  public static final LeaseSettings VERSION_1_DEFAULT =
      new LeaseSettings(4_000_000_000L, 500_000_000L, 1_000_000_000L, 2_000_000_000L, 0.01);

  /**
   * R23: for how long a shard without a leader delays calls before it fails them. It leaves a
   * second of the default request timeout. See journal/shard-outage-wait.md.
   */
  public static final long SHARD_OUTAGE_TIMEOUT_NS = 4_000_000_000L;

  private static final long MIN_RETENTION_NS = 30_000_000_000L;

  /**
   * Scales the default's times to {@code durationNs}, up to those of a lease of 4 s. Above 16 s,
   * the link timeout grows again, because it must cover the drift.
   */
  public static LeaseSettings forDuration(long durationNs) {
    double factor = (double) durationNs / DEFAULT.leaseDurationNs;
    long linkTimeoutNs =
        Math.min(VERSION_1_DEFAULT.linkTimeoutNs, Math.round(factor * DEFAULT.linkTimeoutNs));
    return new LeaseSettings(
        durationNs,
        Math.min(VERSION_1_DEFAULT.leaseIntervalNs, Math.round(factor * DEFAULT.leaseIntervalNs)),
        Math.max(linkTimeoutNs, durationNs / 16),
        Math.min(VERSION_1_DEFAULT.clockIntervalNs, durationNs),
        DEFAULT.maxClockDrift);
  }

  /**
   * Returns the lease duration to assume of a predecessor that left no record of it. It read the
   * same cluster file, but may have had the defaults of cluster version 1.
   */
  public long getPredecessorLeaseNs() {
    return Math.max(leaseDurationNs, VERSION_1_DEFAULT.leaseDurationNs);
  }

  /** Returns settings whose leases every successor awaits, whatever its own settings are. */
  public LeaseSettings limitToPredecessorLease() {
    LeaseSettings limit = VERSION_1_DEFAULT;
    return leaseDurationNs <= limit.leaseDurationNs
        ? this
        : new LeaseSettings(
            limit.leaseDurationNs,
            limit.leaseIntervalNs,
            limit.linkTimeoutNs,
            limit.clockIntervalNs,
            maxClockDrift);
  }

  /**
   * Returns the duration that a {@code LEASE} announces to a holder of cluster version 1. With its
   * defaults, that holder counts a link as late unless three quarters of this value remain, which
   * must not happen before the link timeout. No deadline depends on it.
   */
  public long getVersion1DurationNs() {
    return Math.clamp((leaseDurationNs - linkTimeoutNs) / 3 * 4, 1, leaseDurationNs);
  }

  /** R9: returns the link timeout for a grantor whose lease, and so its interval, may differ. */
  public long getLinkTimeoutNs(long grantorLeaseNs) {
    long scaledNs = (long) ((double) linkTimeoutNs / leaseDurationNs * grantorLeaseNs);
    return grantorLeaseNs < leaseDurationNs
        ? Math.max(scaledNs, Math.min(linkTimeoutNs, forDuration(grantorLeaseNs).linkTimeoutNs))
        : scaledNs;
  }

  /** Returns the time after which a lease is renewed although no new round has arrived (R13). */
  public long getRenewalTimeoutNs() {
    return leaseIntervalNs + leaseIntervalNs / 5;
  }

  /** Returns for how long a silent link stays open, and the entries of a closed one stay (R9). */
  public long getRetentionNs() {
    return Math.max(MIN_RETENTION_NS, 5 * leaseDurationNs);
  }

  /** Returns the time without a control frame after which a grantor stops renewing (R9). */
  public long getSilenceTimeoutNs() {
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
  public long getSampleIntervalNs(long grantorLeaseNs) {
    return Math.min(
        clockIntervalNs, (long) ((double) grantorLeaseNs * Math.min(1, 0.01 / maxClockDrift)));
  }

  /** Returns how often healthy links are examined. */
  public long getScanIntervalNs() {
    return leaseIntervalNs / 5;
  }
}
