# A paused writer stopped a new instance from caching

A model tester found it. While a writer was paused in a commit, an instance that started cached nothing, of any table. It was a regression
of the [check for copies](postgres-store-copy.md).

**Cause.** A new instance could not know whether its store was a fresh copy. So it waited for every committing transaction without a block
of its own, which might have passed the original's barrier.

**Fix.** A copy always starts from disk, which changes its shard's random recovery epoch; a failover or a rolling restart does not. The store
now shows that epoch, and an instance that has excluded all copies records it in a row. While the two match, a new instance waits for nothing.

That needs a second rule: while they differ, a process advances the generation before its first commit. It also closes a gap that was found by
reading. A short-lived writer such as `exec` could commit through a copy and exit before any advance, so an original that could not advance
meanwhile kept its stale results for good.

A second model tester showed that the row must not outlast a return of the database to an earlier generation, which another copy may cover.
An instance that finds the database behind the store now revokes it first.

**Open.** The wait remains for the first instance of a database, and after a reshard or a restart of a majority of the replicas if no earlier instance
runs (`PostgresKnownIssuesTest`). That state is exactly that of a copy.

Not built: waiting only for the tables that such a transaction has locked, which leaves their other rows uncached.

**Tests.** `StoreCopyTest.newInstanceCachesOtherRowsWhileWriterIsPaused`, `newInstanceWaitsForEarlierCommitsAfterRestoreOfTheDatabase` and
`advancesBeforeFirstCommitThroughCopy`.

**Cost.** Two more store reads a second in each process that commits, and for each advance. After such a restart or a reshard, a process's
first commit may need a second connection, which for HikariCP is outside the pool. With another pool that is exhausted, it is refused.
