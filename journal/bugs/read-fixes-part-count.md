# A read fixes the part count of an empty table

**Found by** a model tester, as a lead on [an earlier fix](part-count-per-shard.md). With several shards, a table that was only read
refuses calls with another count. They fail with no effect, and name both counts.

**Cause.** Absence is cached at the shard that the reader's count selects. A write with another count would go elsewhere and leave it stale.

**Still open.** Recording no count for a read that finds no row was tried. It passes this test, but a read with a wrong count then finds an existing row absent
at a shard without the count, and three tests of `PartCountTest` fail. Two other designs were considered, and neither was built. Not caching until a table's first write loses cached absence and initial
values, which are promised. Letting the first write replace the count needs a revocation on all shards, and the new version's reads would
still fail until that write. Renaming the empty table, or `restore --repartition`, changes the count.

**Test.** `StoreKnownIssuesTest.firstWriteOfATableMayUseAnotherCountThanAnEarlierRead`.
