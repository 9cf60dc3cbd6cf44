# The tracker rolled back a pool's role and schema

A model tester found it. With HikariCP's `autoCommit=false`, 20 of 20 inserts went to `public` instead of the pool's schema, and 20 of 20 reads showed another tenant's row.

**Cause.** HikariCP leaves `schema` and `connectionInitSql` in an open transaction. The tracker rolled back whatever was open when it borrowed a connection, and so did its poll.
The start-up check of a disabled Spring starter did the same, by closing its connection without a commit.

**Fix.** `PoolSetup` has the rule for a transaction that is open at a borrow.

| Case | Action | Why not the other |
|---|---|---|
| No transaction id; HikariCP, or any background query | Commit | Running inside it would lose the setup at the first rollback. |
| No transaction id; the application's code on another class of data source | Run inside it | A commit would end a `SET LOCAL ROLE` that selects the tenant. The rollback had that bug too. |
| It has a transaction id | Refuse, and leave it open | A commit could apply an earlier borrower's abandoned writes, and a rollback could lose the setup. |

The check runs on the driver's connection, because HikariCP rolls back at the return of a connection on which it has seen a statement. The starter commits the setup too, since a failed barrier rolls back.

The first fix still rolled back a transaction that it had joined, as plain JDBC does. A second model tester showed the leak again: a failed barrier on a wrapped connection, or an exception in `runQuery` on a subclass of the pool,
is a rollback that plain JDBC would not make. Such a transaction is now committed if it is a query's and has no changes, and otherwise its connection is closed. A savepoint after the setup would keep the connection, but `SET TRANSACTION` fails under it.

**Tests.** `PoolSetupTest` in both modules. `ConnectionTest.resolverIgnoresTransactionThatThePoolLeftOpen` now expects the refusal for a transaction with an id, and has a second case with an old snapshot.

**Cost.** Two round trips, once for each connection of such a pool, or after each `connectionTestQuery`. A pool that leaves a borrower's writes open gets an error instead of a silent rollback.
A data source that begins a transaction for each borrower loses a connection at each failed `runTransaction` or barrier.
- **Third round:** A model tester of those repairs found that a failed `COMMIT` left an idle connection without its setup, that a query which caught an error got 500, and that a transaction which began with a savepoint counted as the pool's. `PoolSetupTest` has each.
