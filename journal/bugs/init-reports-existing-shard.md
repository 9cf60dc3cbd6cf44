# `store init` reported a shard that it had created as existing

- **Found by:** a model tester, once. A proxy that drops the response reproduces it; 19 attempts with paused replicas did not.
- **Symptom:** "Shard 0 exists, and is unchanged" for a new, empty shard.
- **Cause:** The command retries, but the replica reported its creation only once. It also did not report it to a retry that arrived before it had caught up.
- **Fix:** The requests carry the command's id, and the replica remembers which command created the shard. An unreported creation also counts while it catches up.
- **Test:** `StoreInitTest.reportsTheCreationToARetryOfTheSameCommand`, `VotingTest.reportsItsCreationToARetryBeforeItHasCaughtUp`
- **Cost:** None. The id is not stored, so a restart of that replica between two attempts loses it.
