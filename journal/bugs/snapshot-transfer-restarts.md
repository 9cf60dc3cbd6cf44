# A snapshot transfer never ended

- **Found by:** a model tester.
- **Symptom:** A follower on a slow link did not catch up under writes.
- **Cause:** Each new snapshot restarted the transfer.
- **Fix:** The next snapshot waits for the follower, up to the log's heap limit. That was not enough on a busy machine: the follower had loaded the snapshot but not yet all later entries, which the next snapshot discarded. The leader now keeps those entries within the same limit. A follower that falls behind by a sixth of the heap still starts again.
- **Test:** `SnapshotTest.slowTransferEndsAlthoughSnapshotsKeepFallingDue`, `followerThatIsCatchingUpNeedsNoSecondSnapshot`
- **Cost:** A longer log during a transfer.
