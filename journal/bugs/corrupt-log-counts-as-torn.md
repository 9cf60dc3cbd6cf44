# Corrupt logs counted as torn

- **Found by:** a model tester.
- **Symptom:** With two logs overwritten, the shard served without their writes.
- **Cause:** Any damage that no valid batch followed was taken for a torn write.
- **Fix:** `SyncMark` records the synced length, so zeroed and truncated logs are detected too. A segment header was rejected because it protects only the first bytes. After a power loss the mark can be as old as the kernel's write-back delay.
- **Test:** `DataIdentityTest.treatsDamageOfSyncedBatchesAsCorruption`
- **Cost:** One unsynced write per sync; not measured.
