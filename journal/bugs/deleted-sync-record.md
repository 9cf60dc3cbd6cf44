# A deleted sync record was not recreated

- **Found by:** a model tester, by reading; reproduced on real processes.
- **Symptom:** `FILE.replicas/` was deleted while the replicas ran. After further writes, three old disks served without them.
- **Cause:** Each replica kept writing to the unlinked file.
- **Fix:** A write reopens the path if it was last opened at least 1 s ago. Reopening at every write was rejected, because it would race a deployment's `rm -r` of that directory.
- **Test:** `SyncRecordTest.recreatesRecordsThatAreDeletedWhileTheReplicasRun`
- **Cost:** One `mkdir`, `open` and `close` per second with writes. The record may be missing for the writes of the first second after a deletion.
