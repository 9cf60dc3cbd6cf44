# A reshard activated a half-copied range

- **Found by:** a model tester.
- **Symptom:** A forced recovery used a disk from the middle of a move. After the next reshard, about 9% of all rows read as absent.
- **Cause:** A pending import excused any difference from the other shards' maps.
- **Fix:** It does so only while its source is listed and still has that move. Otherwise the shard refuses to serve, as with data from before a move.
- **Test:** `StoreIdentityTest.shardWhoseDataIsFromTheMiddleOfAMoveDoesNotServe`
- **Cost:** Such a shard must be restored from a backup.
