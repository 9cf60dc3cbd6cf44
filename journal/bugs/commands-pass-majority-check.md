# Operators' commands passed their check of a majority, and stopped a shard

- **Found by:** two model testers.
- **Symptom:** Two concurrent `stop`, `replace-replica` or `zone drain` commands both succeeded. A drain, and a replacement, also passed whenever the shard already lacked a ready majority; the replacement then discarded the only copy of a write. A zone drain reported success while a write was still running.
- **Cause:** The check and the action were separate. One check served `stop`, which may stop the rest of a stopped shard, and commands that may not. A cordon looked only at links.
- **Fix:** These commands hold one lock of the state directory, and a drain checks again before it reports success, which also covers `--config`. A drain, and the replacement of a replica that has data, always need a ready majority of others. A cordon is empty once its handlers have returned and its entries are released.
- **Follow-up:** A model tester of the fix found that `stop` still counted a drained zone's replica, and that a cordon left a write after 15 s although its timeout was 30 s. A drained replica now counts as stopping, and running requests get one more `request_timeout`.
- **Test:** `ZoneDrainTest`, `ReplicaChangeTest`, `ShardMajorityTest`, `LocalClusterTest.replacesNoReplicaWithDataWhileItsShardHasNoMajority`, `CordonTest`.
- **Cost:** A paused command blocks the others, except `stop --force`. Two drains from different machines may both fail.
