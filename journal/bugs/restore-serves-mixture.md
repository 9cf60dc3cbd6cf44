# A restore exposed a mixture of rows

**Found by** a model tester. An interrupted restore served old and new rows, its batches applied late, and cached absence
survived a repartition.

**Cause.** A restore was a sequence of ordinary writes.

**Fix.** Each shard logs a marker that revokes all grants, refuses the application, and fences off earlier restores and
moves.

**Test.** `RestoreTest`.

**Cost.** The application's calls get 503 during a restore.
