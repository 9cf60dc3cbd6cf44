# Changes that the poll never saw

A model tester found it. Hidden rows stayed hits after some changes of roles and owners, after a silent connection, and during
`pg_restore --clean`.

**Cause.** The poll hashed only some values, and only if a policy existed. It had no timeout, ignored errors, and misses renewed its
lease.

**Fix.** `pulse.hash_catalog` hashes row versions of roles, memberships, owners and Pulse's own triggers. Each query counts the
memberships, since a `GRANT` that is revoked leaves no row. A failed poll drops the results, and so do 2 s without a successful one.
Borrowers poll while the pool is exhausted.

**Open.** Changes still take effect before the poll; see [role changes from psql](postgres-psql-roles.md) and
[lost commits](postgres-lost-commit.md).

**Tests.** `CatalogChangeTest`.

**Cost.** Schema version 4. Any change of a role invalidates every result. Hits outlast an outage of the database by 2 s instead of 10
s. Speed was not measured.
