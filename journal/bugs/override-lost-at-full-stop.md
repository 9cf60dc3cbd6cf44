# Overrides and audit failures were lost when all instances stopped (partly open)

- **Found by:** the model that wrote the fix that shares them between instances.
- **Symptom:** After `pulse cache off` or a failed audit, `pulse down` and `pulse up` made the endpoint serve stale hits again.
- **Cause:** Only running instances held that state.
- **Fix:** Each instance saves it beside the cluster file (`CacheStateFile`), before it answers the command. Always applying that copy was rejected: an instance that was stopped during a `reset` would bring the old state back and spread it. Discarding the whole copy after any later command at a peer failed too: a model tester lost an override through a command for another service. Instances now merge timestamped changes per target (`CacheChanges`), and send the result to instances that started without it. A clock skew above the time between two commands can reverse them.
- **New instances:** One that started first cached until an earlier one of its service had started, and one of a new service for good. A start now merges every file in the directory. A backup sends what it has saved, and forwards a cluster-wide change, to all instances. If no backup answers, a start asks one instance of every other service. Two instances that start together no longer each assume that the other has sent the state.
- **Read-only directories:** `pulse cache` exited with 0 although the change would not outlast a stop. It still applies the change, because the off switch must work, but exits with 1 if no instance has saved it.
- **Open:** Without durable storage the state ends with the last instance, and an instance on a host without the files caches until one with them has started. It sees exactly what the first instance of a new cluster sees, which must cache. Waiting for the backups would switch caching off whenever they are down. A row in the store would help only clusters that have one, and would tie the off switch to a quorum.
- **Test:** `CacheStateTest.overrideSurvivesStopOfAllInstances`, `auditFailureSurvivesStopOfAllInstances`, `commandForAnotherServiceKeepsASavedOverride`, `savedOverrideReachesANewInstanceThatStartedFirst`, `overrideAppliesToANewInstanceThatStartsFirst`, `savedOverrideReachesANewServiceOnAnotherHost`, `newServiceCopiesOverrideWhileTheBackupsAreDown`; `ForegroundProcessTest.failsAnOverrideThatNoInstanceCanSave`. `CacheStateKnownIssuesTest` shows the rest.
- **Cost:** One synced file per instance and command; not measured. After a full stop, each backup may send one request to every instance. After fixing a handler, `pulse cache reset` is needed even after `pulse down`.
