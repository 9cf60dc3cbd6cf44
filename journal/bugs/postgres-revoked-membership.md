# Hits showed rows that a policy hid after a REVOKE

A model tester found it. With `pulse.trust_role_changes`, which the guide tells everyone to set, 4 of 4 `REVOKE`s in psql left hits until the poll. 4 of 4 memberships that were granted and revoked between two polls leaked their row for good.

**Cause.** The second was a regression: each query used to count the memberships, and that check was [removed](../postgres-closed-set.md) as covered by the rule for undeclared roles. The first is the declaration's reach. It covered every
dependence on roles, although an ordinary application needs it only because its role owns its tables.

**Fix.** Each query checks the memberships again, now by a sum of hashes, so that one grant and one revocation do not cancel. A second model tester showed that it also needs the role's bypass of row security, and
the installer's rights, since a database may hide `pg_auth_members`. As part of `pulse.hash_session`, it protects services of the previous release too. And the declaration no longer covers a query in which a change of roles can make row security hide a row:
a bypass, a permissive policy through a membership, a restrictive policy for other roles, or a view's owner. Those miss, unless `pulse.trust_policy_role_changes` is set too.
Policies for the role itself or `PUBLIC` still hit. Most other policies call `current_setting` or `current_user`, and were never cached.

**Open.** A role that loses all access to a table in psql has hits until the poll, and so does one that gains rows. [Locks were tried](postgres-psql-roles.md), and a miss would apply to nearly every application.

**Tests.** `CatalogChangeTest.queryChecksMemberships`, restored, and `declarationDoesNotCacheRowsThatRoleChangeCanHide`. Two tests and the earlier testers' scripts that need hits through a membership now make the second declaration.
`UnnoticedChangeKnownIssuesTest` shows the open case.

**Cost.** Each tracked query scans `pg_auth_members`. The table has the server's CPU time for a prepared query of one row, in microseconds: PostgreSQL 15, three alternating runs on a loaded machine.

| Memberships | Schema version 6 | Version 7 |
|--:|--:|--:|
| The built-in ones | 48, 50, 50 | 70, 73, 76 |
| 1,000 more | 50, 66, 50 | 206, 208, 228 |

With a `search_path` of its own and two subqueries, the function added 34 to 72 instead of 22 to 26, in a noisier run. Following only the role's own memberships would not grow with other roles, but would miss those of a view's owner.
