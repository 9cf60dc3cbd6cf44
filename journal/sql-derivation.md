# Deriving the dependencies of SQL

**Problem.** A query's dependencies were declared by the application and believed. An eager JPA association, a view or a policy adds a table
that the declaration omits, and the first model tester that followed the recipe got stale hits. The rule now is that what is not shown to be
tracked is not cached. Options without figures were reasoned about, not built. Timings are from a shared machine with a load average
of 20 to 50 on 32 cores, so they are rough.

## Who parses the query

| Option | Why not |
|---|---|
| JSqlParser, and `pg_locks` for the tables | A second parser has to agree with the server about every name, cast and overload. Views and policies need their text parsed too. Operators, casts and `t.f` notation call functions without naming them. A transaction that holds a lock already hides that the statement needs it. |
| `EXPLAIN VERBOSE` | It omits the expressions of `LIMIT` and `VALUES`, and prunes partitions for the values at hand. Conditions come back as text, in a place that depends on the plan. |
| A temporary view or `BEGIN ATOMIC` function, and its stored tree | It writes, so it fails in the read-only transactions that Spring uses. A second connection can deadlock a pool. |
| **`debug_print_rewritten`** | Chosen. |

The server prints the tree after analysis and rewriting: views expanded, policies applied for this role, every function, operator,
cast and collation as an OID. Any role may ask for it, in a read-only transaction too. The format is internal, so the walker has a list of
node types and refuses the rest; the same code passed all its tests on 15 and 18 at the first attempt. The price is that the server
also logs the tree, unless the role may set `log_min_messages`. To keep that rare, compared constants become parameters, so statements
that differ only in them share one analysis. That also spared decoding the raw bytes of constants.

Wrong guess: every compared constant can become a parameter. `SELECT id = 1 ... GROUP BY id = 1` then fails, because `$1` is not `$2`.
Only filter clauses are rewritten now.

A function in SQL or PL/pgSQL is never cached, even if `IMMUTABLE`: people declare that falsely to index a lookup.

## Values

The old code turned a Java value into text, and the server cast that to the column's type. The query may do something else: a
`timestamptz` parameter against a `timestamp` column converts the *column*. Now the application's own setter call is repeated on the key
query, inside the casts that the tree shows. A condition narrows only if its operator is the equality of the column's hash family under
the column's collation. Everything else depends on the whole table.

## Joins

The values of a joined column are in the database. One candidate was to run the query, take grants for what it needed, run it again and
compare. Reading level by level needs no second run: the driving rows are granted before their foreign keys are read, so any later change
of those keys invalidates the result anyway. A join on the column by which the driver was selected reuses its values without a query.

The same argument orders DDL. The old code computed keys and then took grants, and a table swap between the two gave stale rows. Now a
schema key is granted first, and the keys come with a fingerprint of the schema version, role and `search_path`.

## Which server ran the query

A separate check proves nothing behind a pooler that routes each statement. Wrapping both in a transaction fails with poolers that
balance inside transactions. So the query runs as `SELECT * FROM (query) WHERE (SELECT pulse.verify_session(...))`, which sends a message
if the session is not the expected one. It costs about 0.1 ms of server time (pgbench). The fingerprint in that text has a second use:
PostgreSQL does not parse a prepared statement again when a new table hides the one that it reads, but a new text is parsed.

## DDL

Making all DDL pass the barrier is simplest, but would refuse `CREATE TABLE` from psql and make `CREATE INDEX CONCURRENTLY` impossible.
Comparing a digest of the catalog around each command is exact, but costs every temporary table a scan. The event trigger instead treats a
command as a change unless a rule exempts it. One schema key serves all tables, since migrations are rare. `DETACH PARTITION
CONCURRENTLY` commits before any event trigger could pass a barrier, so it is refused.

## Cost of a miss

`PostgresBenchmark`: median of sequential calls, range of three rounds, with PostgreSQL 15 and three store replicas on three cores. The
machine's load changed between runs, so each has its own untracked figures. The old code got the only safe declaration for a join: the
driving rows, and the whole joined table.

| Miss, in ms | 1cdd00b | Untracked | Derived, load 37 | Untracked | Derived, load 46 | Untracked |
|---|--:|--:|--:|--:|--:|--:|
| Read by key | 0.96 to 1.19 | 0.21 to 0.27 | 1.02 to 1.27 | 0.29 to 0.35 | 1.58 to 2.29 | 0.39 to 0.47 |
| Join on a foreign key | 1.13 to 1.50 | 0.29 to 0.30 | 1.73 to 2.01 | 0.32 to 0.35 | 2.35 to 4.09 | 0.41 to 0.59 |
| The same for 100 keys | 1.66 to 2.83 | 0.69 to 0.87 | 4.51 to 5.55 | 0.65 to 0.88 | 5.48 to 7.13 | 0.79 to 0.98 |

A read by key costs about what it did: four times an untracked one. A join costs one more round trip to the database and to the store, and
100 more grants for the list. In return, beside five unrelated writes a second, the join and the list went from 20% hits to 99.8% or more.

Not built: with the check inside the query, the session check before it could be skipped, and keys of integer columns could be computed
in Java. That would save one of a read's two round trips to the database, but the first read after any DDL would not be cached. Also not
built: keys per column, so that a whole-table read survives updates of columns that it does not use. They would make every row trigger
compare every column.

## The differential test

A seed is 90 queries, each compared after 60 changes: 5,400 answers, of which 45% to 59% were hits directly after the change. Seeds 0
and 1 on PostgreSQL 15 and seeds 100 to 106 on 18 found no difference. Two weakened database functions are detected in every build.
`check-mutants` weakens eleven rules of the Java code. Three went undetected at first, and each showed a gap in the tests:

- `= ALL` read as `= ANY` is a safe superset, except for an empty array, which the generator lacked.
- The migration to a case-insensitive collation was too rare. Half of the schemas now start with it.
- Reading joined values before the driver's grants is wrong only if a commit falls *after* a statement of the tracker.
  `InterleavingTest` committed only before each.

All eleven are detected now. [sql-tracking-gaps.md](sql-tracking-gaps.md) and [sql-tracking-cost.md](sql-tracking-cost.md) continue this entry.
