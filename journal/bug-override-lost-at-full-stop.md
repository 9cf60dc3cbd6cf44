# Overrides and audit failures were lost when all instances stopped (partly open)

- **Found by:** the author of the fix that shares them between instances.
- **Symptom:** After `pulse cache off` or a failed audit, `pulse down` and `pulse up` made the endpoint serve stale hits again.
- **Cause:** Only running instances held that state.
- **Fix:** Each instance saves it beside the cluster file (`CacheStateFile`), before it answers the command. Always applying that copy was rejected: an instance that was stopped during a `reset` would bring the old state back and spread it. Discarding the whole copy after any later command at a peer failed too: a model tester lost an override through a command for another service. Instances now merge timestamped changes per target (`CacheChanges`), and send the result to instances that started without it. A clock skew above the time between two commands can reverse them.
- **Open:** Where that directory is read-only or lost with its container, the state still ends with the last instance, and a warning says so. Such an instance has no durable storage, and a cluster may have no store. Likewise, a new instance that starts first caches until one with the file has started.
- **Test:** `CacheStateTest.overrideSurvivesStopOfAllInstances`, `auditFailureSurvivesStopOfAllInstances`, `commandForAnotherServiceKeepsASavedOverride`, `savedOverrideReachesANewInstanceThatStartedFirst`. `CacheStateKnownIssuesTest` shows the rest.
- **Cost:** One synced file per instance and command; not measured. After fixing a handler, `pulse cache reset` is needed even after `pulse down`.
