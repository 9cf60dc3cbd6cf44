# Override lost at a restart

- **Found by:** a model tester, in the fix that shares overrides.
- **Symptom:** After `pulse cache off`, an instance cached again if the three peers that it asked were down, although others ran. After `off` and `on SERVICE`, a rolling restart switched that service off again.
- **Cause:** A start asked only one sample. A restarted backup let the cluster-wide override of its own peer hide another service's exception.
- **Fix:** A start asks the remaining peers if none answers. A peer's cluster-wide override counts only for its service when a backup has answered.
- **Test:** `CacheStateTest.copiesOverrideFromTheOnlyRunningInstance`, `restartedBackupKeepsAnotherServicesException`.
- **Cost:** The first instance of a cold start tries every peer's admin port once.
