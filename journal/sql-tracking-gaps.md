# Inputs that the SQL derivation missed

**Problem.** A model-made review of schema version 2 reproduced stale or changed answers that the differential test had not generated.
Each case became a test. Those for DDL, types, maintenance commands and repeated writes were run against the old code first, and failed.
Options without figures were reasoned about, not built.

## The database

| Gap | Cause | Rule now |
|---|---|---|
| Tracking the new parent of a tracked table | `CREATE OR REPLACE TRIGGER` replaced the partition's trigger, while readers still used its key. | The parent takes over its key columns, under the barrier. The upgrade repairs such tables. |
| DDL on an untracked parent | The event trigger reports only the table that the command names. | A tracked descendant counts. |
| `DROP OWNED` | It edits policies and privileges, and reports neither. | Always a change. |
| A write inside `REFRESH MATERIALIZED VIEW` | Maintenance commands undo their settings but not their rows, so the keys vanished. `CREATE INDEX` did the same. | Refused. `UNLISTEN` fails exactly in such commands, and otherwise does nothing. |
| Row types, casts to JSON | The tree names a type, not its parts or the cast that `to_json` calls. | The closure of the query's types is examined. |
| `name` and `char(n)` with a nondeterministic collation | Equal values hashed differently. | A list of exact types. |

Wrong guess in the first design: a type's hash agrees with its equality "by definition".

A guard row for each new key would also have found the lost keys, at an insert and a deferred trigger per changed row.

## Sessions

A pool that sets the role per tenant cannot be caught by comparing sessions, because the second tenant hits and never borrows a
connection. So the first tenant's session must already be refused: it differs from its own defaults. `pg_settings.source` would say so, but
omits the role, and would refuse connections on which a migration tool has restored the same value. `pulse.get_defaults` resets each
setting in a subtransaction and compares. HikariCP's constant `schema` looks the same, and has to be declared. A tenant that keeps the
defaults stays invisible here.

`ALTER ROLE ... SET` affects only new sessions. Hashing `pg_db_role_setting` into the server id would drop the results once, and old
sessions would then cache old answers for good. Instead an instance drops its results whenever a session's defaults differ from the last
ones. While a pool has both kinds of connection, it caches little. No trigger fires for these commands, so a poll interval remains.

Refusing these commands is impossible, and a hit cannot ask the database. What PostgreSQL itself orders decides what can be promised:

| Command | Observed on PostgreSQL 15 | Rule |
|---|---|---|
| `ALTER ROLE` or `DATABASE ... SET` | An open session keeps the old value. | A new connection with other defaults passes the barrier of the schema key before its first statement. Before, only its own instance dropped results, and did not wait for its callers. |
| `ALTER SYSTEM` | With the postmaster stopped, `pg_reload_conf()` returned true, and the same session still had the old value a second later. | The poll |
| Memberships and `BYPASSRLS` | Effective at once | A wrapped connection recognizes the command, and its commit passes the barrier. From psql, the poll's 250 ms are a real gap. |

Caching only sessions whose every setting comes from the JDBC URL would close the first two rows, but `search_path` affects nearly every query, so
nothing would be cached by default.

A check in `WHERE` disappears from a query that the planner proves empty, such as that of a role without a policy. That was harmless
while a separate check preceded it. It is now the `OFFSET`.

## Promotion

A hit cannot know about a promotion without asking the database. Waiting for every standby before a save would need to know the standbys.
But only a new connection can lead to a new server, so the tracker inspects each before its first statement, and no statement of that
instance contradicts a hit. The poll went from 1 s to 250 ms. Its two functions cost the server about 0.4 ms (pgbench).

## Statements that ran twice

An auto-commit statement that was not plainly a write ran bare, and again in a transaction if the commit was refused. Sequences advanced
twice. A transaction around every statement would add two round trips to each uncached read. Now the text decides beforehand: a query with
no write keyword and no unknown function runs bare, and nothing that has had an effect is repeated. A view that writes is refused, with a hint.

The hang with 60,000 parameters went away when the analysis got a limit of 64 KiB. The explanation, from the protocol: the server writes the
tree during Parse, while the driver is still sending Bind and reads nothing.

## An outage that exhausts the pool

Commits await an election for 3 s, each holding a connection. Waiting less would fail them in every double failover, and the tracker does
not know the pool's size. It does see its own poll wait for a connection; commits then give up after 1.2 s. A waiting commit also starts a
probe at once, where the next one could be a second away.

That covered only a failing store. With 4 s leases, commits that wait for a dead holder exhaust the pool too: 15 a second fill 20 connections
in 1.3 s, and reads time out 2 s later. The pool may also be that of another process, whose writers wait for the row locks. One rule now replaces
the 1.2 s: commits are shed once the poll, or ten sessions, have waited for 0.9 s. The promise check for Java, at full load, one run each:

| Fault | Failed reads, writes before | After | Slowest read before, after |
|---|--:|--:|--:|
| A reader pauses | 44, 17 | 0, 101 | 2.2 s, 0.6 s |
| A reader crashes | 58, 11 | 0, 101 | 2.1 s, 1.4 s |

More writes fail, but with 503 and no effect, where they had 500 or 504. A fixed limit on every barrier would be simpler, but would fail the commits
of a quiet service at each crash. Repeating the transaction after the barrier is impossible, since only the application can.

## The commit check ran as a superuser

PostgreSQL 18 runs a deferred trigger as the role that queued it. A `SECURITY DEFINER` function queues the commit check, which resolved `sha256`
through the session's `search_path`. This was found while removing a `SET search_path` for speed. The check now calls only functions whose
bodies are bound at creation, which cost nothing measurable.

## The second per step of the differential test

`log_min_duration_statement` showed one generated join on tables without statistics, which PostgreSQL 15 compiled for 0.8 to 1.0 s at each
execution, untracked ones included. The tracker added one compilation: its `LIMIT 0` analysis took 1.16 s. Its analysis and catalog queries
now run without JIT. The test's sessions have the default again, and its tables are analyzed.

With the extended generators, seeds 0 and 4 to 7 on PostgreSQL 15, and 0 and 5 to 7 on 18, found no difference. Four of five new mutants
were detected in their first seed. The one for row types survived four seeds, for two reasons. Its migration occurred in one seed of eight. Once every seed had it, the mutant
still survived seed 0, which has a single query with a row type, under a filter. Every run now also selects each such expression by itself, and detects
the mutant at step 1.
