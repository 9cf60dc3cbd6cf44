# A redirected PostgreSQL key was compared by content

**Found by** a model tester. A result that was cached during a reshard survived a migration.

**Cause.** A reclaim treated a get under another shard's endpoint name as a scan.

**Fix.** Only scans are sent again.

**Test.** `LargeScanTest.getThatWasRedirectedFromAnotherShardIsNeverComparedByContent`.

**Cost.** Not measured.
