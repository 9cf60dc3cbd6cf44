package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

/** The kind of run that a seed generates. */
enum Scenario {
  /** Faults of every kind, each for up to two leases. */
  FAULTS(7 * SECOND_NS),
  /**
   * The same faults, with {@link OutageInjector outages} that start on filled caches. After the
   * recovery, the {@link SurvivalCheck} follows.
   */
  OUTAGES(14 * SECOND_NS);

  final long faultPeriodNs;

  Scenario(long faultPeriodNs) {
    this.faultPeriodNs = faultPeriodNs;
  }
}
