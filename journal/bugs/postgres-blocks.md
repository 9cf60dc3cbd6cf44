# Blocks in the wrong store, or judged by the wrong server

A model tester found it. An instance whose file named a new store committed as the old cluster. A copy of the database deleted the
original's blocks. Blocks stayed after a restore, or behind an unrelated transaction.

**Cause.** The cluster id was cached. A block named a system identifier, which copies share and a restore changes. A shared block
waited for the server's oldest transaction.

**Fix.** A writer reads the store's record after it logs a block or opens a group. An expectation in the block's batch was written
first and dropped: it locks the record, so all commits would wait for the slowest barrier. A block names one start of one server.
Another server deletes it and leaves a marker; if the first server registers again, all its keys are blocked until its open
transactions end. A shared block waits only for transactions with tracked changes.

**Tests.** `BlockResolverTest`, `AttachmentTest.refusesCommitAfterStoreIsReplaced`.

**Cost.** One more store read for each logged block. Speed was not measured.
