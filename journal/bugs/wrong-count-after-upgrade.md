# The first read after an upgrade recorded a wrong part count

**Found by** a model tester, as a lead. The row read as absent, and calls with the right count failed from then on. The same held after
the restore of a backup without counts.

**Cause.** Only the shard that got the read checked the count, against 64 of its own rows. It may have none.

**Fix.** At the upgrade, each shard computes the counts that its rows rule out. All shards log the union with the store id, and a restore
logs that of its backup. Until then, a table without a count waits, unless another shard still runs the earlier release.

**Test.** `PartCountTest.firstReadAfterAnUpgradeIsCheckedAgainstTheRowsOfAllShards`, and its sibling for a restore.

**Cost.** One pass over each shard's keys at the upgrade, in the background. Its duration was not measured.
