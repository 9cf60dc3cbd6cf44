# A move started after a reshard had reported success

- **Found by:** a model tester.
- **Symptom:** A reshard to two shards was interrupted while writes waited for a lease. A reshard back to one exited with 0. The first command's move then started, and removing shard 1 took 19 of 200 rows with it.
- **Cause:** The second command only read the layouts, and a read does not wait for a write that has not been proposed.
- **Fix:** A reshard ends with a write at every shard that expects its map and no move. That write queues behind a pending start.
- **Test:** `InterruptedReshardTest.undoesAMoveWhoseStartIsStillWaiting`.
- **Cost:** One write per shard. It does not stop another command that is still running.
