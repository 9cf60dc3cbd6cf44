# Queries and commits that outlasted their handler

A model tester found it. A write got 503 and then committed. A fallback for a slow query was cached without dependencies. After a
caught error, callers shared one `nextval()`.

**Cause.** The run learned of a commit only afterwards, and of a query only through its grants. A connection reported only its first
reason.

**Fix.** Queries and transactions register with the run before they borrow a connection. After the barrier, a commit marks the run, or
rolls back if the run has ended. Tracking continues after a shareable reason.

**Tests.** `AbandonedSqlTest`, `StalledCommitTest.rollsBackTransactionWhoseHandlerEndsDuringTheBarrier`,
`ConnectionTest.reportsVolatileQueryAfterCaughtError`.

**Cost.** Such writes get 504. Speed was not measured.
