# A damaged manifest made a restore drop rows

- **Found by:** a model tester.
- **Symptom:** With one bit of `initial_shards` flipped, `restore --replace` reported 3,000 rows and left 1,693.
- **Cause:** The manifest has no checksum. The reader skips rows that their shard does not own, and the wrong count changed every row's partition.
- **Fix:** Before it writes, a restore compares the number of visible rows with the manifest's. A checksum in a new format would not protect existing backups.
- **Second fix:** Format 2 also counts stale copies, and was refused only if another count made all of its rows visible. With 16 stale copies that the earlier release had left, a wrong count restored 11,108 of 20,000 rows. Hidden rows are now accepted only if the logged moves, which have a checksum, allow the count. The highest moved partition gives its lower bound. A higher count needs a next shard that never gave away a partition, and the plan never makes such a shard a destination. Choosing the count that shows the most rows was rejected, because stale copies of deleted rows can outnumber the others.
- **Left open by that:** The moves can allow two counts, if a drained shard is still listed or a reshard was interrupted in its first moves. With stale copies, the wrong one then passes: the rows that it hides could be stale copies of deleted rows. Commit 6c2c0318 refused every such backup, and so refused intact ones too; that was undone. In 3,900 histories of up to four finished reshards between 1 and 6 shards, with drained shards removed, the moves allow only one count.
- **Test:** `RestoreTest.refusesAManifestWithAnotherInitialShardCount`, `BackupReaderTest`. `RestoreTest.refusesDamagedManifestOfVersion2WithStaleCopies` covers the last fix.
- **Cost:** One more pass over the files, and one per possible count for format 2 with stale copies.
- **Last fix:** An ambiguous count now needs `--initial-shards`; see [the decision](../unrouted-rows.md).
