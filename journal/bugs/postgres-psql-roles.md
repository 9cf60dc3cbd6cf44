# Role changes from psql

A model tester found it. After `REVOKE`, `NOBYPASSRLS`, `NOSUPERUSER` or `REASSIGN OWNED` in psql, hits showed rows that a policy now hid,
for up to 290 ms.

**Cause.** PostgreSQL fires no trigger for these commands, so they cannot be made to pass the barrier, and only the poll saw them.

**Fix.** A query is not cached if roles decide which rows it returns: it reads a table with row security, or a name that two schemas of
the `search_path` have while the right to use the first depends on roles. A second model tester showed that operators, functions
and types count too. A user whose role changes all pass the barrier can declare that
with `pulse.trust_role_changes`.

**Left open at first,** and since closed by [stricter rules](../postgres-closed-set.md). A role that loses all access to a table gets hits with the table's current rows, instead of errors, until the poll. Every role can
lose its access in this way except through a direct grant, so the same rule would stop caching for superusers, owners and group roles,
which is nearly every application.

An instance could hold a lock on the catalogs while it caches, and invalidate before it yields to a waiter. That was tried on PostgreSQL 15:

| `SHARE` lock on | Result |
|---|---|
| `pg_authid`, `pg_auth_members` | `REVOKE` waits, but `REASSIGN OWNED` does not. |
| `pg_shdepend` too | Both wait, but so does an ordinary role's `CREATE TEMP TABLE`, so each would empty the cache. |
| Either, and the holder is killed | `REVOKE` completes in 20 ms, while the holder's callers would have hits for a lease. |

No other fix exists. The command completes without running any code of the schema `pulse` and without a message to another session, so an
instance cannot tell a hit just after it from one just before it, unless it queries the server for each hit.

A reload of the configuration is also seen only by the poll. The server gives it no completion: `pg_reload_conf()` sends a signal, and a
hit is the answer of a session that has not handled it yet. Not caching what a reloadable setting can affect would cover every query,
since `search_path` is one.

**Tests.** `CatalogChangeTest.rowSecurityFollowsRoleChangeOnPlainConnection`, `searchPathFollowsRoleChangeOnPlainConnection` and
`operatorFollowsRoleChangeOnPlainConnection`; the rest
in `RoleDependenceTest`. The earlier tests of policies now make the declaration, and so do the testers' scripts for role changes
and DDL that skipped the barrier, since they need hits.

**Cost.** Those queries run uncached without the declaration. An analysis has one more catalog query. Speed was not measured.
