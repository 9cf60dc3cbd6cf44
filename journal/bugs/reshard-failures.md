# Reshards hung, guessed counts and retained rows

**Found by** a model tester. A full destination made a move endless, a guessed count failed calls, a removed shard could not
return, an earlier restore command stopped leaders, and a replica ran out of memory.

**Cause.** Moves had no cancellation; the longest key was taken as the count; counts of removed shards were believed; layout
rows were decoded only after their commit; `MoveDriver` retained its term.

**Fix.** Each of these is corrected at its source.

**Test.** `PartCountTest`. The cancellation and the retained term have no JUnit test; the scripts that showed them pass.

**Cost.** Not measured.
