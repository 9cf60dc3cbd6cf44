# A restore failed when a shrink stopped a shard

**Found by** a model tester. The restore was left incomplete, so the store refused all calls.

**Cause.** A restore marked and wrote every listed shard, also those that no longer owned a partition and were about to stop.

**Fix.** It leaves out the last shards if they are idle. A repartition still needs them, because they record its counts.

**Test.** `RestoreTest.restoreOutlastsTheRemovalOfAShardWithoutPartitions`.

**Cost.** None known.
