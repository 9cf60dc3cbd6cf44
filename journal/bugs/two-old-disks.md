# Two old disks lose writes

- **Found by:** the documents, which listed it as undetectable.
- **Symptom:** Two replicas start with copies of their disks. Writes that only they had are lost, and the shard serves.
- **Cause:** Copies made since the last start have every current start id.
- **Fix:** Each pong reports the highest index that is committed and synced at its sender. The receiver keeps it with its sync mark (`PeerIndexes`). A replica that starts with a shorter log counts as lost, so two of them stop the shard. Comparing their logs with the third log was rejected: one old disk beside a lagging replica looks the same, and must recover.
- **Second fix:** That left three old disks, and two copies from an outage of the third replica. An outside record had been dismissed, because it would have to be synced with every write. That was wrong: any earlier version of it is true as well, so the page cache suffices. After each sync, and before the acknowledgement, a replica overwrites its start number and log position beside the cluster file (`SyncRecord`). Data that ends earlier counts as lost, and `pulse up` refuses two such directories at once. The position is physical, so unlike an index it never falls when Raft truncates, and it needs no commit index. The first version exempted disk formats without a start number, and a model tester lost writes with three copies from before the upgrade. `pulse up` also takes over the records of `pulse run`.
- **Left open by that:** The same disks when the records are gone too: in a read-only directory, in a container, beside another cluster file, or restored with the whole host or state directory. Everything that the replicas can read is then, byte for byte, a state that the shard really had, and in which it had to serve. No rule can serve then and refuse now. A power loss can also take a record back to the kernel's last writeback.
- **Not built:** A running client as the witness. The shard cannot know that such a client exists, so it would have to serve until one connects, and by then has answered from the old state and acknowledged writes on top of it. Stopping at that point leaves two histories, neither of which has every write. The client's own caches are already dropped by the recovery epoch.
- **Test:** `DataIdentityTest.refusesTwoCopiesThatLackWhatTheThirdReplicaSawOnTheirDisks`, `SyncRecordTest`, `UpgradedDirectoryTest.refusesThreeCopiesFromBeforeTheUpgrade`, `StateDirectoryTest.refusesCopiesFromBeforeTheLastWriteUntilTheLossIsAccepted` and `refusesCopiesFromBeforeTheLastRunUnderASupervisor`, `StoreInitTest.shardDoesNotServeFromThreeEarlierVolumes`. `SyncRecordTest.servesNoStateThatLacksAnAcknowledgedWrite` covers the last fix.
- **Cost:** 8 bytes per pong, and the unsynced mark has 512 bytes instead of 20; time not measured. After a crash, the third replica knows the indexes as of its last sync. The record adds one unsynced write of 28 bytes per batch, so a file system that hangs beneath the cluster file also stalls the replica. A deliberate return to old directories needs the operator to accept the loss, also after a mistaken `store init`, whose shard may have acknowledged writes.
- **Last fix:** A missing record now counts as a lost disk; see [the decision](../trusting-a-disk.md).
