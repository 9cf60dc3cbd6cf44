# The differential test's control depended on the poll

A full CI run under load showed it: `DifferentialTest.detectsWeakenedTracking` found no wrong answer although DDL skipped the barrier.

**Cause.** Only one migration of its seed changes a cached answer: a new table that hides a tracked one. Since schema 4 the poll sees such a
table too, and drops the results. The test passed only if its reads came before that poll.

**Fix.** The control also disables `pulse.hash_catalog`. With a pause of 1.5 s after each migration, it found no wrong answer before, and 8
afterwards. The seed, the steps and the assertion are unchanged.

An earlier change had added `ANALYZE` to the test's schema, which narrowed the plans that it covers. That is undone too.

**Cost.** None.
