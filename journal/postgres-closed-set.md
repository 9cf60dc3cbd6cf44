# Roles, reloads and store copies without a poll

**Problem.** Three changes took effect before the 250 ms poll could see them, and expected-failure tests showed a stale hit for each: a role
that lost its access in psql, a reload of the server's configuration, and a copy of a running store that advanced the generation first.
Earlier fixes made the poll see more. That cannot close a window, so each case is now prevented, or is a miss. Options without figures were
reasoned about, not built.

## Roles

These commands end a privilege and fire no event trigger. `RoleDependenceTest` runs each row but the last two on PostgreSQL 15 and 18.

| Command | Ends | Rule |
|---|---|---|
| `REVOKE role`, `ALTER GROUP` | Any privilege through a group, `pg_read_all_data` included: on a table, column, view, schema or function | Memberships do not count. |
| `NOSUPERUSER` | Everything | The attribute does not count. |
| `ALTER DATABASE OWNER` | The membership in `pg_database_owner` | Memberships do not count. |
| `REASSIGN OWNED` | An owner's privileges, and those with which a view reads its tables | Only built-in owners count. |
| `REASSIGN OWNED` to the reader and back | A direct grant, which merges with the owner's entry and leaves with it | A direct grant counts only under a built-in owner. |
| `ALTER ROLE RENAME` | The meaning of `$user` | No object of that schema, and no namesake of a relation. |
| `NOLOGIN`, `REVOKE CONNECT` | New sessions only | None: a hit is the answer of an open session. |

The first design accepted any direct grant to a role that is not the owner. The fifth row breaks it, and both commands fit in one transaction, so no poll can intervene.
PostgreSQL refuses `REASSIGN OWNED BY` a built-in role, which gave the rule. Its cost is that the usual layout with a migration role and an
application role needs the declaration too. The alternative was to let each owner hold an object whose reassignment fails, such as an event trigger.
That needs the owner to be a superuser for a moment, and does not stop a reassignment to a superuser.

The rule replaced a query that searched for namesakes of operators, functions and types: every schema of the path now needs a safe `USAGE`.
It also replaced the count of memberships in each tracked query, and the hash of the role's groups in each poll. `pulse.hash_catalog` stays. It is how a
text that commits by itself invalidates results, and it limits the effect of a broken declaration.

Wrong guess: the rule for `$user` would rarely apply. A second schema with a table of the same name was enough, and the differential test's hits without the
declaration fell to 1,081, below its bound of 1,104. That run now sets `search_path`. The rule stayed, since a rename would return another table's rows.
It does not cover a role that is renamed to a schema with a namesake of an operator, function or type; that would refuse every database with an `extensions` schema.

A `GRANT` needs no barrier, so a statement stayed uncacheable after the grant that made it safe. It now changes the schema version.

## Reloads

A source above the configuration file makes a session ignore a reload. `install` therefore copies each value into the database's defaults, and a
session is accepted only if `pg_settings` shows such a source. That view is slow, so a session is checked when a query fetches it, and not by the poll. This replaced
dropping a sidecar's results after every reload.

The tracker could instead `SET` each value in its sessions, which needs no installation step. But a rollback undoes that, a pooler moves it to other
clients, and a sidecar has no access to the application's session.

The JDBC driver overrides `TimeZone` and `DateStyle`, so an installation through it would have pinned the client's time zone for psql. The command
removes the zone from the startup message, as `exec` does, and the script skips whatever its session overrides. `DateStyle` keeps the server's field order,
so it is pinned unless the configuration file names another style.

## Copies of the store

A copy cannot reach the original's caches, and the database cannot tell it from a restart. So the original must stop hitting at a time that the
copy can compute. Waiting from the copy's first advance [had been tried](bugs/postgres-store-copy.md), and refused commits for 6.6 s after every restart. The lease
counts from the original's last advance instead, so the downtime and the store's own wait at its start count too.

| Choice | Reason |
|---|---|
| The existing advance renews it | One write a second for a database, whatever the number of instances. The others read it in their poll. |
| Two sequences, not a row | A row would leave a dead version each second during a long transaction. |
| 5 s | Another instance takes over the advance after 2 s, and an election takes 1.3 s or more. |
| The holder is the recovery epoch of shard 0 | That of the database's own shard changes in a reshard, which would then refuse commits for 9.5 s. |
| An advance of the previous release names no holder | Otherwise, after a restart of the store, it would renew the earlier run's lease forever. The protection is complete once every service is upgraded. |
| No release at a clean stop | The store has no connection to the database, and an instance cannot know that it is the last. The figures below show what a release could gain. |

After `pulse down` and `up` on four busy cores, which took 16 to 20 s, the first commit took 0.7 to 0.9 s with the lease, and 0.6 to 1.0 s without it (three
alternating runs each).

**Cost.** Results do not survive 5 s without an advance. The lease uses the database's wall clock, so a step forward shortens the copy's wait. That matters only
while a copy runs and the original cannot advance.
