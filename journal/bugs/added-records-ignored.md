# The sync records of added replicas exposed no rollback

- **Found by:** a model developer, by reading, and shown by a test with real sockets and files.
- **Symptom:** The three earlier replicas returned to copies from before a growth to five, with their records, and both added disks were empty. The shard served without the later writes, although the added replicas' records were current.
- **Cause:** No remaining disk knew those members, so their records looked like leftovers of another store.
- **Fix:** A replica reports the start in its record if its disk lacks that start. An added replica starts only after all earlier ones have counted it. So a start that is later than every start which the three know shows that their disks are old. They then count as lost, and count five members, so that `accept-loss` reaches all of them. The record of an earlier store has an earlier start, and a running replica refutes any record.
- **Test:** `GroupGrowthTest.recordsOfEmptyAddedMembersExposeCopiesFromBeforeTheGrowth`, which was an expected failure, and `recordsOfAnEarlierStoreDoNotStopAGrowth`.
- **Cost:** If an added host has the record of a *later* store with the same names, and the three restart together before the growth has begun, the shard waits for `accept-loss`, which then loses nothing.
- **Limits:** Start numbers are wall-clock times. If the added host's clock was behind by more than the time from the copies' last start to the growth, the record shows nothing, as before. An added replica that stays silent for 10 s is not waited for.

Adopting the record's commit index was the other option. It protects only the writes that the record had seen, and the three would have had to follow the growth anyway.
