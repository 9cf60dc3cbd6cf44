# Cached again after a failed audit

- **Found by:** a model tester.
- **Symptom:** After a failed audit, the other instances kept serving the stale result. After `pulse cache off` and a restart, the instance cached again.
- **Cause:** Failures and overrides were held in the memory of one process.
- **Fix:** `CacheStateReplicator` sends a failure to the instances of the endpoint's service and to three backups, and a starting instance copies their state before it caches. A row in the store was the alternative, but a cluster may have no store, and every instance would hold a lease on shard 0.
- **Test:** `CacheStateTest`.
- **Cost:** Instances call each other's admin ports. A start waits up to 4 s for a paused peer. A failure outlasts the rolling deploy of its fix, until `pulse cache reset`.
- **See also:** [a stop of all instances](override-lost-at-full-stop.md).
