# Shards recorded different part counts

**Found by** a model tester. Rows read as absent, and acknowledged writes were invisible.

**Cause.** Each shard accepted the first count that it saw.

**Fix.** Shard 0 commits the count before any shard answers a call of the table. Reads count too, because absence is cached.

**Test.** `PartCountTest.shardWithoutRowsOfATableRefusesAnotherCount`.

**Cost.** With several shards, a table's first use needs shard 0, and [a read fixes its count](read-fixes-part-count.md). Latency was not measured.
