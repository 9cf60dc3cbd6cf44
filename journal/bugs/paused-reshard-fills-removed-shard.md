# A reshard that was paused before its first move filled a removed shard

- **Found by:** a model that read the journal, and a model tester.
- **Symptom:** `reshard --shards 2` was paused, `--shards 1` exited with 0, and the first resumed. Removing shard 1 took 103 of 200 rows with it.
- **Cause:** A pause before the first move [cannot be told from a later start](paused-reshard-resumes.md).
- **Fix:** A reshard ends by logging `$retired` at each shard beyond its count, in a write that expects no new import. A move opens its import in a write that expects the state of that row, and is cancelled if it is set. `pulse store init` reactivates a shard, and so does a local reshard, which holds a lock. Comparing the commands' start times was rejected, because they may run on different machines.
- **Test:** `InterruptedReshardTest.commandThatWasPausedBeforeItsFirstMoveFillsNoRetiredShard`, `moveThatWasPlannedBeforeTheRetirementIsCancelled`. `StoreScenario.growStore` now does what `init` does.
- **Cost:** It needs cluster version 3. With `--config`, growing into a shard that an earlier reshard left empty needs `pulse store init`.
