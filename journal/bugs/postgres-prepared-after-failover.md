# A prepared transaction committed again after a failover

A model tester found both cases.

**A stale hit for good.** A standby had a `PREPARE TRANSACTION`, but not the `COMMIT PREPARED` after which the block was deleted. After its promotion the old row was cached, and the second `COMMIT PREPARED` fired no trigger.

An instance now notes the prepared transactions with tracked changes that a server has when the instance first sees it. It caches nothing while one of them has no block, and drops its results when one ends.
The time of the `PREPARE` cannot identify them, because a promotion does not change the server's start time. A block for every new server would also have stopped the caching after each change of roles.

**No hits.** A block of an earlier start stayed until the database had no prepared transaction at all, which overlapping ones prevent. It now waits only for those that existed when the resolver first asked.

**Tests.** `BlockResolverTest.readIsFreshAfterPreparedTransactionCommitsAgainOnPromotedStandby` and `laterPreparedTransactionsKeepNoBlockOfEarlierStart`.

**Cost.** A poll reads `pg_prepared_xacts`, and `pg_locks` if that has a row. An instance that starts beside a prepared transaction polls by itself until it ends, and caches nothing meanwhile if its block is shared.
