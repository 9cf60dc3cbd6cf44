# One cached scan made a failover stop all hits for 3 s

- **Found by:** the simulator (`outages` 56090 and `default_lease_outages` 25114), as results that stayed suspended beyond the limit. A model traced them.
- **Symptom:** A new leader answered a holder's resent scan within a millisecond, but the entry was replaced only 3 s after its link had become late. Until then, every lease above that holder stayed lapsed. No read was stale.
- **Cause:** Two rules waited for each other. A lapsed entry was replaced only once its link had suspended it, so that audits learn of the lapse. A link with 4,096 entries or more is not suspended for 3 s (R9), and stays in R5's minimum until its last entry has moved.
  Keys are reclaimed by another path, so it took a scan with a dependent, and a failover that outlasts the lease. The storefront has no scans, so this does not explain its slow failovers.
- **Fix:** `EntryReplacer` suspends that one entry and its dependents, and replaces it in the same step.
- **Safety:** Suspending is always permitted, and the replacement still needs equal bytes and R6. `migration.pml` never required the suspension, so it already covers this order. The audit's mutant is still detected.
- **Test:** `FailoverLapseTest.lapseEndsAsSoonAsTheNextLeaderHasAnsweredAScan`, with a mutant that restores the wait. It was not reproduced on real processes.
- **Cost:** None: the link's suspension did the same work later.
