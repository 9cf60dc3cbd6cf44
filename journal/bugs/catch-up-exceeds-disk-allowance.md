# A slow follower made the leader exceed its disk allowance

- **Found by:** a model tester.
- **Symptom:** With 20 MB of rows, the leader used 299 MiB of disk while a slow follower loaded the snapshot. The documented allowance was 97 MiB.
- **Cause:** The next snapshot [waits for the follower](snapshot-transfer-restarts.md), and only the heap bounded that wait.
- **Failed attempt:** Ending the wait at the allowance. That restarts the transfer, so a follower whose snapshot arrives more slowly than the log grows never catches up, as in `SnapshotTest.slowTransferEndsAlthoughSnapshotsKeepFallingDue`.
- **Fix:** At one snapshot plus 16 MiB of log, snapshots go on, and delete the log on disk. The snapshot in transfer keeps its file, and the entries after it stay in memory within the same heap limit as before. With three snapshots on disk, the next is due after every 16 MiB.
- **Test:** `SnapshotTest.slowTransferKeepsTheLeaderWithinItsDiskAllowance`
- **Cost:** Only during such a transfer, one snapshot per 16 MiB of log. As always, the log that grows while a snapshot is written is bounded by the heap alone.
