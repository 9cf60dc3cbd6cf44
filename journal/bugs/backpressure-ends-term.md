# A full log looked like a lost leadership

- **Found by:** a model reviewer. A healthy leader failed 1,808 of 10,000 proposals, on which the store steps down.
- **Cause:** MicroRaft's `CannotReplicateException` became `NotLeaderException`. It means that 8,192 entries are uncommitted, or that a transfer of leadership is running.
- **Fix:** The queue of proposals admits its head only when MicroRaft can take it, and is resumed by each commit and tick. Retrying after the exception was rejected, because a later proposal could overtake.
- **Test:** `ReplicatedLogTest.logsMoreProposalsThanMayBeUncommittedInCallOrder`
- **Cost:** The queue is unbounded, so a caller that pipelines must bound its own bytes, as the write queues do.
