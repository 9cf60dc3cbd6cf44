# Any role could stop every tracked commit

A model tester found it. One call of `pulse.advance_generation` by a role without privileges made the cluster count as a copy.

**Cause.** The functions that bind the database and advance its generation run with the installer's rights, and every role could call them. Two siblings used advisory locks, which any role can hold: one blocked every tracked write, the other every advance.

**Fix.** The functions require a privilege through which a role can use a tracked table, or an explicit grant. Advances lock a view that only the installer may lock. A writer that cannot get its advisory lock takes another with the same upper half,
which is all that `pulse.has_ended` now compares.

| Option | Outcome |
|---|---|
| Grant the functions to a role for services | Rejected. Every application would need a further step, and those of the previous release would stop at the upgrade. |
| Require a privilege to write | Rejected. A read-only service must advance the generation before it caches. |
| A secret that the cluster shares with the database | [Built later](postgres-reader-stops-commits.md). Services of the previous release cannot show it, so it begins with the finalization of the upgrade. |

A second model tester broke the first version in four ways. Any role can create a temporary view of a table that it cannot read, so a view now counts only if its owner has the privilege. A writer that uses only a `SECURITY DEFINER` function
was refused, and so was a first migration. And the lock was that of a table, which a database-wide `ANALYZE` also takes.

**Tests.** `PrivilegeTest`. `StoreCopyTest.serverEndsTheWaitForAnotherAdvance` looks for the view's lock instead of the advisory one.

**Cost.** One check of privileges a second for each database. A service that changes the tables only through a trigger, a cascade or a function of `PUBLIC` needs a grant to commit first after a restart of the store.
