# With one replica down, the restart of a second stops the shard (open)

- **Found by:** the documents, which list it.
- **Symptom:** The shard is unavailable until the first replica is back or replaced.
- **Cause:** No start trusts its disk, so a replica needs answers from both peers.
- **Fix:** [A proven disk restarts with a majority](../restart-with-a-majority.md). It was first left open, for this reason: The running replica hears the same from a peer with an intact disk as from one whose restored disk lacks a write that it acknowledged with the third. Serving would lose that write. The indexes that replicas keep of each other do not help, because that write happens while the running replica is cut off. Nor does the sync record: it can show that a disk is old, but never that it is current, because it may have been restored with it. [The recovery design](../replica-recovery.md#why-that-outage-stays) has the two alternatives, which only move the outage.
- **Test:** `MajorityRestartTest.restartedReplicaRejoinsWhileAPeerIsDown`
- **Cost:** The outage remains for a disk that is not proven.
