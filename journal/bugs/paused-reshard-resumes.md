# A paused reshard undid a later one

- **Found by:** a model tester, as a lead from reading.
- **Symptom:** `reshard --shards 2 --config FILE` was paused after its first move, and `--shards 1` exited with 0. The first command resumed and made four more moves. Removing shard 1 then took 102 of 200 rows with it.
- **Cause:** A command planned each move from the current map, whoever had changed it.
- **Fix:** After its first move, a command continues only from a map to which its own plan leads. The plan is deterministic, so two commands with the same count still cooperate. A start that was already planned fails its expectation of the source's map. A fencing row would have needed a new disk format.
- **Test:** `InterruptedReshardTest.pausedCommandDoesNotUndoALaterOne`.
- **Cost:** Of two overlapping commands with different counts, both may exit with 1. One that is paused before its first move counts as the later command, since a pause before it connects cannot be told from a later start.
