# A restore preferred a row's copy from an earlier part count

- **Found by:** a model tester.
- **Symptom:** On a release that recorded no counts, an application changed `withPartitionParts` and wrote its rows again. After the upgrade, a backup and restore reverted 18 of 200 values.
- **Cause:** The old copies stayed on their shards, so the backup had a key twice. The restore wrote both, and the last one won.
- **Fix:** `CopySelector` keeps the copy that the recorded count reads, or else the declared count. If that selects none, the restore is refused before it writes.
- **Deleted rows:** A restore also revived 58 of 100 rows that were deleted under the new count. With the same shards on both sides, it now leaves such copies where they were.
- **Left open by that:** Such a copy in other restores: with another or a resharded layout, an empty last shard, `--repartition`, or no recorded count. Cross-shard scans list old copies, as they did before the upgrade, and a restore makes this one readable. Its bytes equal those of a row that was never written again, and of which it is the only copy, so dropping it could lose data.
- **Test:** `ChangedPartCountTest`. `ChangedPartCountTest.deletedRowWithACopyFromAnEarlierPartCountStaysDeleted` covers the last fix.
- **Cost:** One key comparison per restored row, not measured.
- **Last fix:** Such copies are now omitted and exported; see [the decision](../unrouted-rows.md).
