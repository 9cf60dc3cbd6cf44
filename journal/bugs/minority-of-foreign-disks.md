# A minority of foreign disks replaced a shard's data

- **Found by:** a model tester, with five scripts.
- **Symptom:** After a growth to five replicas with one leftover volume, the shard served 0 of 50 acknowledged rows and the earlier store's 200. Two such volumes crashed the leaders. One disk from a staging clone became ready and replaced 40 of 50 rows, or stopped the shard, whose current disks were then set aside. A finalized foreign disk finalized the cluster. A slow start logged advice to empty its healthy peers' directories.
- **Cause:** One peer could vouch for a disk, a clone kept the start ids that the original knew, and every peer's claims took effect before its disk was judged. MicroRaft's follower also acknowledges its own commit index without comparing entries.
- **Fix:** [Conflicts and consistent majorities](../one-history-per-shard.md). A leader ignores a process that acknowledges beyond its log. A replica passes its disk's cluster version on only once it is admitted. A message names a remedy only for a real conflict, and says to move directories, not to empty them.
- **Test:** `DiskEvidenceTest`, `ForeignDiskTest`, `VotingTest.countsNoAcknowledgementBeyondItsLog`
- **Cost:** Two syncs per start. Two ambiguous cases wait for the operator.
