# Disks from before a reshard served while other shards were silent

**Found by** a model tester, as a lead. Shard 0 returned old rows of partitions that it had given away.

**Cause.** A shard compared its layout with the others' in the background, and served until one disagreed.

**Fix.** When a shard may have lost entries, and the cluster file or its own map shows a reshard, it serves only after all other shards have
answered. Asking only shard 0 is not enough: its disks may be old too, and it learns of a move last. Old disks that differ in rows alone
leave no trace in any other shard, so they cannot be detected.

**Test.** `StoreIdentityTest.shardWhoseDataIsFromBeforeAReshardServesNothingWhileAnotherIsSilent`.

**Cost.** In a resharded store, a shard of which two replicas restart together stays down while any other shard has fewer than two reachable replicas.

**Second fix.** A model tester showed that one host that stayed down after a power failure stopped every shard, because only leaders answered.
A replica without a leader now answers with the layout rows of its snapshot and its stored log, and two such answers without a conflict
suffice, since one of any two logs has each committed move. A follower that kept running omits entries that it has not yet applied. Each start decodes its log once more.
Its first version overlooked that a snapshot is restored only once all replicas have answered, as another model tester found.
The test is `StoreIdentityTest.restartedShardServesOnceTwoReplicasOfALeaderlessShardAnswer`.

**Still open.** The remaining wait narrows the promise that a shard returns once its replicas have restarted. A shard with current disks and one
with copies from before its last move read the same bytes and hear the same silence, so no rule can serve only the first. Waiting only
for the shards that its own map names fails, because the lost move may be the first to a new shard. A third replica that kept running
is no witness, because it may have been cut off during the move. Serving would acknowledge writes to partitions of another shard, so the wait stays.
`StoreKnownIssuesTest.restartedShardOfAReshardedStoreServesWhileAnotherIsDown` shows it.

Sync records are no witness either. On separate processes, shard 0 started from data and sync records that were both copied before a reshard, as in a
snapshot of whole hosts, while shard 1 was down. The records raised no alarm, and only this wait kept the shard from serving. With the
same steps, b98583b answered 20 of 20 reads with overwritten values and acknowledged 20 writes. Waiting for shard 0 alone fails
for a move that the destination has accepted and shard 0 has not yet logged, and would not help shard 0 itself.

The proofs in `/dev/shm` would tell current disks from copies if no host has rebooted. That was not built, for two reasons. A shard with old disks gains proofs while it waits, so its next restart would end the wait,
unless the log recorded that no term has served since. And replicas that start again on hosts from which they have moved have proofs too; this wait is the only check that stops them from serving partitions that have since moved.
