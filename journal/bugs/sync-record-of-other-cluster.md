# Another cluster's sync records stopped a shard

- **Found by:** a model tester, by reading; reproduced on real processes.
- **Symptom:** Two clusters with different names and data directories used one file path in turn. The first then refused its own data as old.
- **Cause:** A record was known only by the file's path and the replica's id.
- **Fix:** Its checksum covers the group id. Records without one still count. The length is unchanged, so that an earlier release can overwrite and read the file after a rollback.
- **Test:** `SyncRecordTest.ignoresTheRecordsOfAnotherGroup`, `recordsOfVersion1ExposeOnlyOldCopies`
- **Cost:** Such clusters still overwrite each other's records. After a rollback, an earlier release ignores the records until it has written them.
