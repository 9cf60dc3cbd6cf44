# DDL that was open during the first track skipped the barrier

A model tester found it. A transaction renamed an enum value, the first table was tracked and cached, and the transaction then committed. The old name stayed a hit.

**Cause.** DDL needs no barrier while nothing is tracked, and took the lock that makes `track` wait only under snapshot isolation. DDL that precedes `install` fires no trigger at all.

**Fix.** DDL that would need the barrier takes the lock exclusively, as it does once a table is tracked, and checks again afterwards. The first fix took a shared lock for all DDL, and a second model tester made two first migrations deadlock with it.

Transactions from before `install`, and tables that hide one that is tracked later, have [their own fix](postgres-ddl-of-earlier-transactions.md).

**Tests.** `SchemaMigrationTest.trackingOfFirstTableWaitsForOpenDdl` and `overlappingMigrationsTrackTheFirstTables`.

**Cost.** The first `track` can wait.

- **A hang in CI:** `trackingOfFirstTableWaitsForOpenDdl` once never committed, because it did not see the installer wait. Another session had begun to wait first, so the installer waited for the `tuple` lock, which the test now accepts. That session was [the tracker's](abandoned-statements-fill-postgres.md).
