# Slow or large updates affected a whole shard

**Found by** a model tester. A drain refused all calls, updates exhausted the heap, and the wrong function was disabled.

**Cause.** A handover waited for every write, produced rows were not counted, and a timeout named the first function of a
batch.

**Fix.** A handover serves while it waits, and has a time limit. `PendingRows` counts produced rows. A timeout names the
running function.

**Test.** `UpdateIsolationTest`.

**Cost.** Not measured.
