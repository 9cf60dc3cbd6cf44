# A snapshot transfer never ended

- **Found by:** a model tester.
- **Symptom:** A follower on a slow link did not catch up under writes.
- **Cause:** Each new snapshot restarted the transfer.
- **Fix:** The next snapshot waits for the follower, up to the log's heap limit. Writes of a sixth of the heap within one transfer still restart it.
- **Test:** `SnapshotTest.slowTransferEndsAlthoughSnapshotsKeepFallingDue`
- **Cost:** A longer log during a transfer.
