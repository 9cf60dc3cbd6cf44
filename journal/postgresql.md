# PostgreSQL as the source of truth

This entry describes schema version 1. [sql-derivation.md](sql-derivation.md) replaced its declarations and its handling of DDL, and
[postgresql-outage.md](postgresql-outage.md) and [unlogged-barriers.md](unlogged-barriers.md) extend its blocks.

**Problem.** The barrier must precede the commit, but PostgreSQL commits, not the store. The design was checked against
the PostgreSQL 15 manual, and `ChangeTrackingTest` and `PostgresFaultTest` run the cases below on a real server.
Rejected options were reasoned about, not built, unless a figure is given.

## Blocks are rows

The first plan had block and unblock log records, with their own snapshot section and a query to list them. A block is
now a row in a reserved table whose value lists keys. It inherits deduplication, snapshots and scans, and the store side
is one 50-line class. All keys of one database are on one shard, so a commit needs one store write.

Services, not the store, resolve abandoned blocks. The store then needs neither a driver nor credentials.

## Has the transaction ended?

The plan was `pg_xact_status`. It answers the wrong question: what matters is whether a *new snapshot* sees the outcome,
and a commit that waits for a synchronous standby is recorded but invisible. It also rejects an id that the server has
not assigned, which a crash can produce. The resolver uses `pg_visible_in_snapshot`, treats an unassigned id as ended, and
compares the server's system identifier first. A crash can also cause an id to be assigned again, so a block's own id is
random.

## Keys

Text keys fail silently: a reader that declares `007`, an upper-case UUID or `1.5` never meets the trigger's `7`, lower-case
UUID or `1.50`. Canonicalising in Java needs a list of supported types and a cached copy of the catalog. Instead the
database hashes both sides with the type's own hash function, which agrees with its equality by definition. Collisions
only invalidate too much, and no row value reaches the store.

The price is one more round trip per miss. It also resolves the table name on the reader's connection, and detects an
untracked column, a standby, a disabled trigger, uncommitted changes and a transaction-wide snapshot, each of which would
otherwise be a silent stale read. With pgbench on a loaded shared machine (one 2 s run each; a primary-key select took
0.04 to 0.05 ms):

| `pulse.get_read_keys` | Rows | Whole table |
|---|--:|--:|
| Trigger check by a recursive query | 0.25 ms | 0.14 ms |
| By a recursive function | 0.19 ms | 0.08 ms |

The remaining 0.1 ms for rows is the type lookup and the dynamic cast.

## Collecting changes and refusing the commit

- A shared table of changed keys is the simplest, but concurrent serializable writers would conflict on its index, and a
  bulk update would insert a row per key. Keys go in a transaction-local setting, which follows savepoints.
- Appending to a setting is quadratic, so above about 1,000 keys a change counts as the whole table.
- `RESET ALL` clears the setting and would hide earlier changes. The deferred check carries a random id that must still match.
- `TRUNCATE` cannot have a deferred trigger. So the first change inserts and deletes a row in a guard table that has one,
  which also makes it one check per transaction instead of one per row.
- `SET CONSTRAINTS ALL IMMEDIATE` runs the check early. Before the barrier that refuses, which is safe. After it, the first
  draft would have let later changes through, since no check was queued any more. A passed check now clears the key list.
- `session_replication_role = replica` skips ordinary triggers, so all are `ENABLE ALWAYS`.
- New partitions inherit row triggers but not `TRUNCATE` triggers. Readers check for them.
- With `synchronous_commit = off`, a crash could undo a commit that a cache had seen. The check turns it on.
- DDL was first left to the documentation. But dropping an old partition is a routine way to delete data, so event triggers
  now treat `ALTER TABLE` and `DROP` as changes. Migrations of tracked tables must then use `pulse postgres exec`.
