# A re-created shard 0 adopted a map that named a removed shard

**Found by** a model tester. After a reshard from two shards to three and back, the restore failed and keys got 503 for good.

**Cause.** Only a move's source, its destination and shard 0 learned of it.

**Fix.** A reshard ends by writing the whole map to every shard. Run it once with the present count in a store that an earlier release shrank.

**Test.** `StoreIdentityTest.firstShardThatIsCreatedAgainKnowsTheMovesFromARemovedShard`.

**Cost.** One commit per shard.
