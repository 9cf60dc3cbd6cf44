# Repeating an interrupted restore erased acknowledged writes

- **Found by:** a model tester.
- **Symptom:** A restore was killed after shard 0 served again. Shard 1's 503 asked for `restore --replace`, which erased the writes that shard 0 had acknowledged.
- **Cause:** The command removed the markers one by one, so it had no single point of commit.
- **Fix:** Shard 0 gets its marker first and loses it first, so its removal is the commit. The leader of another shard that has a marker polls shard 0, and removes its own once shard 0 has none.
- **Test:** `RestoreTest.restoreThatIsInterruptedAfterShardZeroServesNeedsNoRepetition`
- **Cost:** Four small reads a second per shard during a restore. No format changed.
