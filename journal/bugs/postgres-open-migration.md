# DDL that was open during the first track skipped the barrier

A model tester found it. A transaction renamed an enum value, the first table was tracked and cached, and the transaction then committed. The old name stayed a hit.

**Cause.** DDL needs no barrier while nothing is tracked, and took the lock that makes `track` wait only under snapshot isolation. DDL that precedes `install` fires no trigger at all.

**Fix.** DDL that would need the barrier takes the lock exclusively, as it does once a table is tracked, and checks again afterwards. The first fix took a shared lock for all DDL, and a second model tester made two first migrations deadlock with it. The first `track` also waits for writers that began before the installation, and fails after 20 s with the id of the process.

**Open.** A transaction whose first write and DDL both fall within the run of `install` itself is not waited for.

**Tests.** `SchemaMigrationTest.trackingOfFirstTableWaitsForOpenDdl` and `overlappingMigrationsTrackTheFirstTables`.

**Cost.** The first `track` can wait or fail. 
- **Still open:** A model tester of the fix found that an open `CREATE TABLE` passes no barrier if the table that it hides is tracked only afterwards. Hits are stale until the poll (`UnnoticedChangeKnownIssuesTest.readIsFreshAfterOpenMigrationHidesNewlyTrackedTable`). The same holds for the previous release.
- **A hang in CI:** `trackingOfFirstTableWaitsForOpenDdl` once never committed, because it did not see the installer wait. Another session had begun to wait first, so the installer waited for the `tuple` lock, which the test now accepts. That session was [the tracker's](abandoned-statements-fill-postgres.md).
