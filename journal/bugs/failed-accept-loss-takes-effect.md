# An accept-loss that failed had taken effect

- **Found by:** three model testers, with one script each.
- **Symptom:** The command failed because the third replica was stopped. When that lagging replica started, the shard served 0 of 50 rows. After a command that succeeded, a stop before the copy left two empty disks that counted as complete. For a stopped local cluster with missing directories, the command did nothing.
- **Cause:** Each replica deleted its `incomplete` marker as soon as it was told, and the form for stopped replicas deleted markers and sync records.
- **Fix:** Being told is now a field of the status, which lasts 10 s. A replica goes on only after a round in which every member reports it, and its marker stays until it has caught up. For a stopped replica, the file `accepts-loss` has the same effect, so no evidence is deleted. An empty shard also needs a majority of complete disks, or `store init`.
- **Test:** `RollbackTest.lossIsAcceptedOnlyOnceEveryReplicaIsTold`, `StateDirectoryTest.continuesWithOneDirectoryOnceTheLossIsAccepted`, `DataIdentityTest.emptyDiskFromTheCreationDoesNotStandInForTwoUnmountedOnes`
- **Cost:** For stopped replicas on several hosts, the command must run on each.
- **Limits:** A tester of this fix paused the last replica, which ran the timed-out request when it resumed. The command now first checks that all answer (`AcceptLossRouteTest`). If one fails after that, the outcome is unknown, and the message says so.
