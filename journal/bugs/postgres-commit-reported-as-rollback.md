# An applied commit was reported as rolled back

A model tester found it. A job stopped its node during a `COMMIT`, and got SQLSTATE 40000 for a row that was in the table.

**Cause.** The release of the barrier threw after the commit, inside the handler that turns an unchecked exception into "rolled back, because the write barrier failed".

**Fix.** `CommitBarrier.release` never throws; any instance deletes the block later. Every other unchecked exception from the sending of `COMMIT` on is SQLSTATE 08007, an unknown outcome.

**Tests.** `ConnectionTest.releaseSucceedsAfterTheNodeHasStopped` and `failureAfterTheCommitIsNoRollback`.

**Cost.** None.
