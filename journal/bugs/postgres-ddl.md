# DDL and transactions that tracking missed

A model tester found it. Results stayed stale after a `GRANT` on a schema, a replaced view or function, a concurrent detach, DDL in an
old snapshot, overlapping `track_table` calls, and a second transaction at `REPEATABLE READ`. A falsely immutable C function was
cached.

**Cause.** Each rule assumed too much: that only relations can be hidden, that only creation writes a row type, that a semicolon ends a
statement, that the catalog is current, and that a verified transaction is still open.

**Fix.** The rules cover those cases. DDL in a transaction snapshot counts as a change. Key columns are read again under the lock. Any
JDBC call outside a list clears the verification. C functions are trusted only in listed extensions. `EXPLAIN ANALYZE CREATE TABLE AS`
fires no trigger, so it is treated like a change of roles.

**Tests.** `SchemaMigrationTest`, `ConnectionTest.checksIsolationOfEachTransaction`, `ParameterTest`.

**Cost.** More DDL needs the barrier. Queries with C functions of other extensions, such as PostGIS, run uncached. Speed was not
measured.
