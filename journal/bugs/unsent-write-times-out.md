# After a scale-down, a write that was never sent got 504

- **Found by:** a model tester.
- **Symptom:** A caller without a link to a drained pod, whose address no longer answered, waited there until the deadline.
- **Cause:** A write was queued in a link that was not established, and a queued write never moves.
- **Fix:** While another instance is healthy, a write waits outside such a link, and moves after 300 ms.
- **Test:** `ScaleDownTest.movesUnsentWritesFromSilentInstance`
- **Cost:** The first writes on a new link wait one more round trip.
