# A new store or shard was mixed with the earlier one

**Found by** a model tester. Clients kept an old map and lost writes. A re-created shard 0 claimed moved partitions.

**Cause.** Maps had no identity, a client's version counted as proof of a release, and shard 0 asked no other shard.

**Fix.** All shards log one random id. An empty shard adopts the layout of the others, and a client discards the map of
another id.

**Test.** `StoreIdentityTest`.

**Cost.** An empty shard 0 waits for every listed shard. A released range is served only after its source has announced it.
Not measured.
