# Results returned one level at a time after many links were reset

- **Found by:** the simulator's survival check. `SimulationTest` excused one seed for it, without a bound on the delay. A model that wrote none of the protocol traced it.
- **Symptom:** After a partition with a reset, results hit again up to 4 s after the limit, in 9 of 45,000 seeds of the three `outages` scenarios. No read was stale.
- **Cause:** Once its only link had left R5's minimum, a lease limit rose to a whole lease, and limits never fall. A new link's deadline at height h is shorter by the drift of h levels and the age of the round, so R6 refused saves until later rounds
  had caught up. That wait began only with the link's first response of that height, which needs the level beneath it to have been saved. So the waits added up, each with a retry delay.
- **Fix:** A closed service link with suspended entries still bounds each of its heights that no other link has, by the deadline that it would have had in this round (`HolderLease.projectDeadlineNs`).
  It only lowers limits, which R5 always permits, so the safety argument and the Spin models, which have no clocks, are unchanged.
- **Test:** `SuspensionRaceTest.successorWithAsShortALeaseReplacesAnEntryAtOnce` and `closedLinkWithAnExpiringLeaseDoesNotStopUnrelatedHits`, each with a mutant. `SimulationTest` excuses no seed.
- **Cost:** 152 bytes per link. During such a migration, unrelated results above the closed link have leases a tenth of `link_timeout` shorter than its longest one, and at least 0.74 s at the start of a round with the defaults.

Any change moves a seed's schedule, so a seed that passes proves little. A throw-away survival check forced a partition with a reset in 4,000 seeds of `outages`, and timed the return of the last result. The limit is 6 s.

| Variant | Equal leases, 1,239 seeds: p90, p99, greatest, s | Mixed leases, 830 seeds |
|---|---|---|
| Before | 1.29, 3.63, 6.55 | 1.68, 3.25, 5.23 |
| Every height of a closed link is projected | 0.64, 2.02, 5.33 | 1.23, 2.09, 3.37 |
| Only heights that no other link has | 0.50, 1.98, 3.91 | 1.17, 1.91, 3.16 |
| **The same, from the link's longest lease in place of its last** | 0.58, 2.06, 6.34 | 1.11, 1.97, 3.27 |

The first fix projected the last lease, and a model tester found its cost on real processes. When a service's only instance was slow and then died, an unrelated chain of depth 7, with round trips of 80 ms, missed 5% of its reads during the migration.
The longest lease cannot shorten what a healthy link gave (`lateLeasesOfAClosedLinkDoNotShortenUnrelatedLeases`). It may date from an earlier fault in which the callee's own limits had risen, which probably explains the one seed above 6 s. So a rare reset still misses the limit.

The last two variants do nothing in the usual fault, where other instances of the same service are still linked. With the first of them and the fixes for [displaced inputs](displaced-input-ends-migration.md) and [silent holders](recovered-zone-stays-silent.md),
the first 15,000 seeds of each `outages` scenario and of `default_lease_faults` pass. With the chosen one, the first 20,000 of each `outages` scenario pass.

[Shorter retry delays](loosened-tests.md) had been tried before, and left the wait for R6 at each level.
