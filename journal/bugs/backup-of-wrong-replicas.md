# A backup saved half of a store, or another store

**Found by** a model tester. The command exited with 0.

**Cause.** Its requests named no cluster, shard or replica.

**Fix.** Each replica checks them, and a majority must report the leader's store id.

**Test.** `StoreBackupTest`.

**Cost.** Backups have format 3.
