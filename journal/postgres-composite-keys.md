# Composite keys in PostgreSQL

## The problem

The storefront's two largest tables have the primary key `(store, product)`. The analysis chose one condition for each table in a query, so
`WHERE store = ? AND product = ?` depended on `store` alone. Every pick of one item then invalidated the stock of its whole store. No earlier benchmark had such a table.

The [first run of the storefront on PostgreSQL](postgres-storefront.md) showed it: the handler runs per request stayed above 20 however long the cache filled.

| One run each, 1,920 requests/s offered on five cores | Served | Handler runs per request | Cores |
|---|--:|--:|--:|
| One column, from 75 s to 105 s | 759/s | 21.5 | 4.4 |
| The composite key, from 95 s to 100 s | All | 3.3, still falling | 2.6 |

The first run revoked up to 14,000 results a second. The second was stopped before its check.

## Options

| Option | Outcome |
|---|---|
| Choose the most selective column, from statistics | Not built. A pick would still invalidate that product in all 500 stores, and a plan would depend on `ANALYZE`. |
| Hash the tuple | Not built. The JVM and the key query would each need a second hash, with the same rules for types and collations. |
| XOR the keys of the columns | Chosen. Each column has its own seed, so `(1, 2)` and `(2, 1)` differ. Reader and trigger reuse the keys that they can already compute. |

## Why it is safe

- The trigger still records each column's key, so queries by one column, and services of earlier releases, are unaffected. A collision only invalidates too much.
- Each condition restricts the table's rows without changing the result, so all of them together do. A row that satisfies them has the reader's column keys, and therefore their XOR. Uniqueness is not needed.
- A reader uses a composite key only if the table's `signature` names it. The trigger is generated from that same text, so a database with older triggers gets the older dependencies.
- A composite key can be added without a barrier, under the lock that waits for running writers. It disappears only with DDL on the table, which invalidates every result. That is why constraints
  give composite keys, and unique indexes do not: `DROP INDEX` passes no barrier.
- A join still reads its values from all rows of the one chosen column. Those include the granted rows, so it may depend on too much, but never on too little.

## Checks

`CompositeKeyTest` passes on PostgreSQL 15 and 18. `DifferentialTest` has no composite key, so a temporary variant gave every table three, used them even beside a unique column, and generated more
conjunctions. Seven seeds gave 38,640 equal answers. The eighth failed in the same way with composite keys turned off: after DDL changed a column's type, an untracked query returned SQLSTATE 0A000
where the plain driver prepares it again. That was a separate bug.

An independent review on PostgreSQL 15 compared 32 queries with the database after each of 60 random writes, on seven tables. The queries had NULL parts, equal values in both columns, `OR`, `IN`,
row comparisons, self-joins, outer joins and subqueries. The tables had mixed numeric types, floats, `char(n)`, a nondeterministic collation, `citext` and partitions. All 13,440 answers were equal;
9,738 were cached after the write, and 1,387 changed with it. That test takes over two minutes and was not kept. Shorter tests cover changes of constraints, partitions and the upgrade.

The review found one cost: a changed `signature` takes the table's lock, so the upgrade now waits for writers of a table with a composite key.

## Left open

A join on several columns, and a condition on a prefix of two columns of a longer key, still depend on one column. Whether a row comparison such as `(store, product) IN (...)` uses the composite key was not examined.
