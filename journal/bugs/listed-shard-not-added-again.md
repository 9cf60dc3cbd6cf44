# A removed shard with listed directories could not be added again

- **Found by:** a model tester.
- **Symptom:** In a local cluster, `reshard --shards 2` was refused after `--shards 1`.
- **Cause:** The added shard got the default ids and directories, while the state directory remembered the listed ones.
- **Fix:** It gets the remembered ones.
- **Test:** `StateDirectoryTest.addsARemovedShardWithItsListedDirectories`
- **Cost:** None.
