# Repeating an interrupted restore erased acknowledged writes

- **Found by:** a model tester.
- **Symptom:** A restore was killed after shard 0 served again. Shard 1's 503 asked for `restore --replace`, which erased the writes that shard 0 had acknowledged.
- **Cause:** The command removed the markers one by one, so it had no single point of commit.
- **Fix:** Shard 0 loses its marker first, and records the restore's id in the same write, which is the commit. The leader of another shard that has a marker polls shard 0, and removes its own once shard 0 has that id.
- **First attempt:** It took the absence of shard 0's marker for the commit. A model tester of the fix showed that a shard 0 which is created again has none either, so the other shards served half of a restore. The previous release's command also reported a finished restore as incomplete.
- **Test:** `RestoreTest.restoreThatIsInterruptedAfterShardZeroServesNeedsNoRepetition`, `keepsAMarkerWhoseCommitShardZeroDoesNotHave`
- **Cost:** Four small reads a second per shard during a restore. The row `$restored` needs cluster version 3; until then the command alone removes the markers. Backups omit the row.
