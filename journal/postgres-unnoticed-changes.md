# Changes that PostgreSQL reports to no other session

**Problem.** Some changes take effect without running any code of the schema `pulse`, and without a message to an instance. The instance is then in the same state just after the change as just before it. So it can only
query the database for each hit, or not cache what such a change can affect. This entry says for each case whether the second is affordable. The options were reasoned about, not built, unless they link to a fix.

| Change | Attempt | What remains |
|---|---|---|
| A lagging standby is promoted while the old primary runs or is silent | A follower behind its own pooler never noticed; it now [checks its pool](bugs/postgres-follower-pool.md). Caching only what every standby has replayed would not help a reader of the old primary: the new one's writes pass the barrier, but a miss can still refill from the old. It would also end all hits whenever a standby is down. | Hits until the poll, or for 2 s. |
| A role loses rows or access in psql | Rows under row security are [now a miss](bugs/postgres-revoked-membership.md). | Lost access, until the poll. A miss would apply to every owner of a table. |
| `EXPLAIN ANALYZE CREATE TABLE AS` hides a table | Not caching a table whose schema is not first in the `search_path` would refuse shared tables of every application with a schema per tenant. The tree does not show whether a name was qualified. | Hits until the poll. |
| `ALTER ROLE` or `ALTER DATABASE ... SET` | Five settings [were never compared](bugs/postgres-unchecked-settings.md). Any query depends on `search_path`, so none is exempt. | A hit is the answer of an open session, until the poll or a new connection. |
| A superuser edits the catalog, or turns off event triggers in a session | The setting is pinned against a reload. A superuser can also replace any check. | No bound. |
| The database's clock steps forward while a copy of the store runs | SQL has no monotonic clock. The copy could wait by its own clock, but [that](bugs/postgres-store-copy.md) refused commits for 6.6 s after every restart. | The copy can commit before the original's next poll, if it advances first. |
| `NOLOGIN`, a new password, `REVOKE CONNECT` | None is needed. A miss on the pool's sessions returns the same rows, and hits end with those sessions (`SessionTest`). | Not a wrong answer. |

The server also logs each analyzed tree, unless the role may set `log_min_messages`. A function with the installer's rights could set it, but any role could then keep a whole transaction out of the log.

`UnnoticedChangeKnownIssuesTest` and `PostgresKnownIssuesTest` have an expected failure for each case that remains.

## The lease in the tests

The fixtures had a lease of 4 s, and now have the default. One test failed: `AttachmentTest.readsSkipTheStoreWhileOnlyItsWritesTimeOut` needs a write that waits over 1 s for an isolated holder, and the default lease ends sooner.
It keeps the longer lease, in a cluster of its own.
