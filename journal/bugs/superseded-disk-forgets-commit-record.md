# Setting a disk aside discarded its current commit record

- **Found by:** a model developer, by reading, and shown by a test with real sockets and files.
- **Symptom:** All five disks were rolled back, and one sync record stayed current. If that record's disk was from an earlier start than the others, the shard served without the later writes.
- **Cause:** A superseded disk reset its commit index, since the record might have come with a foreign disk.
- **Fix:** The index stays if the sync record exposes the disk, and is from the latest start that the peers know. The first condition alone was my wrong guess: a model tester mounted an earlier store's data with a record from one write later, as in any snapshot of two volumes, and its index stopped the two current replicas (`newGroupIgnoresTheRecordThatCameWithAnEarlierOnesDisk`).
- **Test:** `RollbackTest.oneCurrentRecordExposesARollbackAfterAReboot`
- **Sibling, found by a model tester:** The record's checksum covered the directory id, so a current record beside an empty disk counted for nothing, and two old copies served 10 of 50 rows. The id keeps a new store from
  reading an earlier one's records. A record of another directory now counts if the sync record is from the latest start that the peers know, and each start replaces it as it is announced
  (`currentRecordBesideAnEmptyDiskExposesARollback`, `newGroupIgnoresTheRecordsOfAnEarlierOne`).
- **Cost:** A replacement on a host with a later store's record waits for `accept-loss` if no majority is running and that record's index is beyond every log.

## Fewer than three current records of five

A tester lost a write with two current records, after all replicas had stopped within 0.1 s of it. Writing the commit record before each acknowledgement would close that window only for the leader's record.
No rule closes it for any two: a write needs three replicas, so the two whose records remain may never have received it. All bytes then equal those of the moment before the write
(`RollbackTest.refusesARollbackOfEveryDiskBesideTwoLaggingRecords`, an expected failure). The documented 0.1 s also holds only if the processes end. The records are not synced, so a real power loss takes up to the kernel's writeback delay from them.

The records of added replicas have [their own entry](added-records-ignored.md).
