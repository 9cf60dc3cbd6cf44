# A paused restore blocked a shard after a later restore had finished

- **Found by:** a model tester.
- **Symptom:** A restore was paused after its first marker. A second one finished, and clients wrote. The first then marked shard 1 and failed. That shard gave 503 until a third restore, which erased the later writes.
- **Cause:** Shard 1 had no marker again, so the expectation held. The failure at shard 0 came after the point up to which markers are reverted.
- **Fix:** After its last marker, a restore checks its first, which every other restore replaces first. If that is gone, it reverts the markers that are still its own, and does not advise another run.
- **Test:** `RestoreTest.restoreThatPausesBetweenItsMarkersLeavesNoneAfterALaterRestore`.
- **Cost:** One write per restore. The resumed command still makes the other shards refuse calls until it has reverted.
