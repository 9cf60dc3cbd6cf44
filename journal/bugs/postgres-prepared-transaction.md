# A prepared transaction lost its block in a restart

The script of a model tester found it, after the fix that ties a block to one start of a server. A transaction passed the barrier and was
prepared, the server restarted, and `COMMIT PREPARED` left the old row as a hit for good.

**Cause.** A block of an earlier start was deleted, on the assumption that a restart ends every transaction.

**Fix.** Such a block stays while the database has a prepared transaction.

**Test.** `BlockResolverTest.blockOfPreparedTransactionOutlastsRestart`.

**Cost.** After a restart, a forgotten prepared transaction keeps the other abandoned blocks too.
