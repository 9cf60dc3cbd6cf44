# A terminated backup left its directory

**Found by** a model tester. SIGTERM left an incomplete backup.

**Cause.** Only an exception caused a cleanup.

**Fix.** A shutdown hook deletes it.

**Test.** `StoreBackupTest`.

**Cost.** Not measured.
