# Writes waited a lease when a draining instance left the cluster file

- **Found by:** a model tester.
- **Symptom:** An instance got SIGTERM and was removed at the same time, as a terminating pod is. Writes waited 3.7 s.
- **Cause:** Callers closed their links at once, so the instance never learned that they had dropped its results.
- **Fix:** The link stays open while its entries migrate, for three quarters of a lease at most. The rest are revoked, and all grants are released. Outstanding reads still fail over at once. A first version did this only for a healthy link, and a model tester still saw the wait in two of six runs on busy cores. The second closed the link before the responses to those reads had arrived, so their grants stayed; its own test failed once on busy cores. The link now awaits them, for two leases at most.
- **Test:** `ScaleDownTest.drainsRemovedInstanceWithoutWaitingForLease`, `drainsInstanceThatWasRemovedDuringAShortStallWithoutWaitingForLease`, `releasesGrantThatIsInTransitWhenInstanceIsRemoved`
- **Cost:** Results that have not moved in time are recomputed; before, they were suspended and could resume.
