package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

import dev.pulsecache.protocol.LeaseSettings;
import java.util.List;
import java.util.stream.LongStream;

/** The kind of run that a seed generates. */
@SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
enum Scenario {
  /** Faults of every kind, each for up to two leases. */
  FAULTS(listScaledLeases(2 * SECOND_NS), false),
  /**
   * The same faults, with {@link OutageInjector outages} that start on filled caches. After the
   * recovery, the {@link SurvivalCheck} follows.
   */
  OUTAGES(listScaledLeases(2 * SECOND_NS), true),
  LONG_LEASE_FAULTS(listScaledLeases(4 * SECOND_NS), false),
  LONG_LEASE_OUTAGES(listScaledLeases(4 * SECOND_NS), true),
  /** The default lease, and witnesses (R24). Mixed leases are those of an upgrade. */
  DEFAULT_LEASE_FAULTS(List.of(LeaseSettings.DEFAULT, LeaseSettings.VERSION_1_DEFAULT), false),
  DEFAULT_LEASE_OUTAGES(List.of(LeaseSettings.DEFAULT, LeaseSettings.VERSION_1_DEFAULT), true);

  /** Every process has the first, unless leases are mixed. */
  final List<LeaseSettings> leases;

  /** The longest of {@link #leases}. Fault durations are multiples of it. */
  final long maxLeaseNs;

  final boolean hasOutages;
  final long faultPeriodNs;

  Scenario(List<LeaseSettings> leases, boolean hasOutages) {
    this.leases = leases;
    this.maxLeaseNs = leases.stream().mapToLong(LeaseSettings::leaseDurationNs).max().orElseThrow();
    this.hasOutages = hasOutages;
    this.faultPeriodNs = 7 * maxLeaseNs / (hasOutages ? 1 : 2);
  }

  /** Without witnesses, every crash tests the timeouts of R7. */
  boolean hasWitnesses() {
    return this == DEFAULT_LEASE_FAULTS || this == DEFAULT_LEASE_OUTAGES;
  }

  private static List<LeaseSettings> listScaledLeases(long maxLeaseNs) {
    LeaseSettings base = LeaseSettings.VERSION_1_DEFAULT;
    return LongStream.of(1, 2, 4)
        .mapToObj(
            divisor ->
                new LeaseSettings(
                    maxLeaseNs / divisor,
                    base.leaseIntervalNs() / divisor,
                    base.linkTimeoutNs() / divisor,
                    base.clockIntervalNs() / divisor,
                    base.maxClockDrift()))
        .toList();
  }
}
