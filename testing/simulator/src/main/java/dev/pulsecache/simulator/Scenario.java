package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

import dev.pulsecache.protocol.LeaseSettings;

/** The kind of run that a seed generates. */
enum Scenario {
  /** Faults of every kind, each for up to two leases. */
  FAULTS(2 * SECOND_NS, false),
  /**
   * The same faults, with {@link OutageInjector outages} that start on filled caches. After the
   * recovery, the {@link SurvivalCheck} follows.
   */
  OUTAGES(2 * SECOND_NS, true),
  DEFAULT_LEASE_FAULTS(LeaseSettings.DEFAULT.leaseDurationNs(), false),
  DEFAULT_LEASE_OUTAGES(LeaseSettings.DEFAULT.leaseDurationNs(), true);

  /** The longest lease of any process. Fault durations and recovery bounds are multiples of it. */
  final long maxLeaseNs;

  final boolean hasOutages;
  final long faultPeriodNs;

  Scenario(long maxLeaseNs, boolean hasOutages) {
    this.maxLeaseNs = maxLeaseNs;
    this.hasOutages = hasOutages;
    this.faultPeriodNs = 7 * maxLeaseNs / (hasOutages ? 1 : 2);
  }
}
