# A power loss restored a commit index that had been reset

- **Found by:** a model tester. The previous release served.
- **Symptom:** All replicas lost power within about 35 s of `accept-loss`, or of `store init` beside an earlier store's records. The shard had every write, and waited for `accept-loss`.
- **Cause:** The commit record was never synced, because an earlier index is true as well. That is false after a reset.
- **Fix:** A reset is written and synced before the start is announced.
- **Test:** `RollbackTest.acceptedLossResetsTheCommitRecordDurably` records the syncs with Flight Recorder.
- **Cost:** One sync in such a start.
