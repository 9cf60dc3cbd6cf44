# A shard served a rollback that its replicas knew of

- **Found by:** a model tester.
- **Symptom:** All five disks were rolled back, and two sync records stayed current. Both replicas logged it, and the shard served 0 of 50 rows. The documented bound of two records held only for three replicas.
- **Cause:** A record marks only its own disk as lost, which a shard must survive in a minority. A proof that was ahead of its disk counted like a missing one, and was deleted at each start.
- **Fix:** A proof that is ahead makes the disk count as lost. A hard link that is named after the directory keeps the latest proof findable for older copies, at no cost per sync. Each replica also records its commit index beside its sync record. One such index beyond every log is certain evidence, so it stops the shard.
- **Sibling:** A clone on the same host was proven by the original's proof, and then deleted it (`ForeignDiskTest.discardsACloneWhileItsPeersRun`). The link now shows whose proof it is.
- **Rejected:** The synced index in place of the commit index, because an old disk of one leader with an uncommitted entry would stop the shard. A longer sync record, because the previous release ignores it. Naming the link by the directory id alone, because a clone on the same host would overwrite it.
- **Test:** `RollbackTest`. `SyncRecordTest.refusesThreeCopiesUntilTheLossIsAccepted` now accepts the loss as the command does, instead of deleting markers.
- **Cost:** Up to ten unsynced writes of 12 bytes per second, off the event loop. A deliberate return to a snapshot of all volumes needs `accept-loss` unless the hosts have rebooted.
- **Still open:** If all disks and records go back and the hosts reboot, every byte on them equals a state in which the shard had to serve (`refusesARollbackOfEveryDiskAndRecordAfterAReboot`, an expected failure). Only services that outlive the replicas could tell. They would have to stop the shard on a claim that no majority can confirm, and a restore of all machines takes them back too.
