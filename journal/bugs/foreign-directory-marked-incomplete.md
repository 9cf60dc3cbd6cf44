# A mistyped data_directory marked another replica's data as lost

- **Found by:** a model tester, by reading; the test reproduced it.
- **Symptom:** A start with the directory of another replica or cluster was refused, but left `incomplete` in it. Two such directories stop their shard at its next restart.
- **Cause:** The marker was written before the lock and the identity check.
- **Fix:** `ReplicaHistory.prepareDirectory` writes it after both.
- **Test:** `DataLocationsTest.leavesTheDirectoryOfAnotherReplicaUnchanged`
- **Cost:** A superseded directory is read twice.
