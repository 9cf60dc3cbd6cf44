# The tests' `DROP SCHEMA pulse` deadlocked with a tracker

- **Found by:** a model developer, once in about 3,600 tests of the module, while the server's `fdatasync` was delayed.
- **Symptom:** `TrackerTestBase.createTable` failed with "deadlock detected", so any test of the module could fail.
- **Cause:** The drop held `pulse.generation_lock` and waited for `pulse.installation`; an advance held the second and waited for the first. An earlier fix had assumed that the drop
  always locks `pulse.installation` first. It follows the order of the rows in `pg_depend`, which presumably changes once that catalog reuses space.
- **Fix:** In the tests. Their drops raise `deadlock_timeout`, so the server ends the tracker's statement, which is repeated anyway. That needs no order of locks.
- **Not changed:** An operator's `DROP SCHEMA pulse` beside running services can fail in the same way, has no effect then, and can be repeated. A shorter `lock_timeout` of the advance would make
  that rarer, but would refuse more commits after a restart of the store on a slow disk.
- **Test:** None forces the order. **Cost:** None.
