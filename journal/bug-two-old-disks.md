# Two old disks lose writes (partly open)

- **Found by:** the documents, which listed it as undetectable.
- **Symptom:** Two replicas start with copies of their disks. Writes that only they had are lost, and the shard serves.
- **Cause:** Copies made since the last start have every current start id.
- **Fix:** Each pong reports the highest index that is committed and synced at its sender. The receiver keeps it with its sync mark (`PeerIndexes`). A replica that starts with a shorter log counts as lost, so two of them stop the shard. Comparing their logs with the third log was rejected: one old disk beside a lagging replica looks the same, and must recover.
- **Open:** Copies from a time at which the third replica was already down or cut off, and three old disks. The three disks then hold, byte for byte, a state that the shard really had, and in which it had to serve. No rule that reads only them can serve then and refuse now. A record outside the shard would have to be synced with every write, which is a fourth replica with the same limit.
- **Test:** `DataIdentityTest.refusesTwoCopiesThatLackWhatTheThirdReplicaSawOnTheirDisks`. `ReplicationKnownIssuesTest.servesNoStateThatLacksAnAcknowledgedWrite` shows the rest.
- **Cost:** 8 bytes per pong, and the unsynced mark has 512 bytes instead of 20; time not measured. After a crash, the third replica knows the indexes as of its last sync.
