# A short pause stops all hits of a large cache

- **Found by:** a model tester.
- **Symptom:** With 18 million edges at a gateway, a callee's pause of 2 s, its crash, or one batch of 10,000 rows stopped nearly all hits for 11 to 40 s, also of results that did not depend on that callee. A third or more of the reads failed. No read was stale.
- **Cause:** Suspending, resuming, replacing and revoking each visited every edge, at a cache miss per edge, and the link's leases waited for that. Once they had lapsed, every read missed, which lengthened the loop's iterations, while the walk still got 4,096 steps in each.
- **Fix:** R25. See [scanning results](../scanning-results.md).
- **Test:** `ManyEdgesTest`, which counts the steps for which a lease waits.
- **Cost:** 8 bytes per entry. A result resumes in the slice after its last input, and no longer in the same step.
- **What failed:** The first version replaced a marked entry before its dependents were suspended. Callers then saw no `SUSPEND` and `RESUME`, so an audit could have raised a false alarm. The simulator found it in one of 12,000 seeds.
