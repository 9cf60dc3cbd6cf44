# After a truncation of the schema `pulse`, the cluster counted as a copy

- **Found by:** CI. `InstallationTest.repairsRestoreWithoutRows` failed once: the query was never cached.
- **Symptom:** After `TRUNCATE` of the schema's tables and `install`, nothing was cached, and every commit was refused with "another copy of
  this store has used the database", until `detach` and `attach`. A tool that empties all tables between an application's tests does the same.
- **Cause:** `install` gave the database a new source id, but `TRUNCATE` keeps the sequence `pulse.generation`. The store records generations by
  source id, so it covers only the initial one of a new id. The test failed only if a tracker had advanced the generation in the moment before the truncation.
- **Fix:** `install` resets the sequence when it creates the row of `pulse.installation`. It keeps the lease, so a copy still waits for it.
- **Reproduction:** Three JVMs on one core failed 0 of 54 cases, because CPU load slows the tracker as much as the test. A slow disk delays only the
  test's commits: with a preloaded library that delays the server's `fdatasync` by 0 to 200 ms, 6 of 27 cases failed as in CI, and 0 of 54 after the fix.
- **Test:** `InstallationTest.repairsTruncationOfSchemaInUse` fails without the fix on every run. The test that failed is unchanged.
- **Remainder:** As after `DROP SCHEMA pulse`, results of the previous source id are hits until the poll, and a commit after `install` does not invalidate them.
  The new test's first version did not wait for that poll, and failed once.
- **Cost:** None.
