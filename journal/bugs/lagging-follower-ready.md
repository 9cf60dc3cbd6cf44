# A follower without its rows reported ready

- **Found by:** a model tester.
- **Symptom:** A rolling restart stopped the shard.
- **Cause:** Readiness compared only terms.
- **Fix:** `FollowerLag` compares the log with the commit index in the leader's pongs.
- **Test:** `SnapshotTest.followerIsNotReadyWhileItLacksASnapshot`
- **Cost:** Not measured.
