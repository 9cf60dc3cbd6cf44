# A backup failed during a reshard without a fault

**Found by** a model tester, in 1 of 199 backups.

**Cause.** Between a range's release and its acceptance, no shard owns it. The backup detected that, but did not try again.

**Fix.** It starts again, up to five times.

**Test.** `ReshardTest.backupIsRepeatedIfARangeHasNoOwner`.

**Cost.** Such a backup copies the rows twice.
