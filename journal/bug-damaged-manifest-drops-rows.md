# A damaged manifest made a restore drop rows

- **Found by:** a model tester.
- **Symptom:** With one bit of `initial_shards` flipped, `restore --replace` reported 3,000 rows and left 1,693.
- **Cause:** The manifest has no checksum. The reader skips rows that their shard does not own, and the wrong count changed every row's partition.
- **Fix:** Before it writes, a restore compares the number of visible rows with the manifest's. A backup of version 2 may hold stale copies, so it is refused only if another initial shard count makes all of its rows visible. A checksum in a new format would not protect existing backups.
- **Test:** `RestoreTest.refusesAManifestWithAnotherInitialShardCount`.
- **Cost:** One more pass over the files, and one per shard for version 2 with stale copies. In such a backup, a wrong count is still not noticed.
