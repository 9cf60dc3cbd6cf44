# Slow or stuck functions failed calls of other keys

**Found by** a model tester. Sixteen initial values of 2 s each made reads of other keys fail. Four stuck calls, even of one key, disabled
an update function.

**Cause.** A table had at most four computations, and every abandoned call counted alike.

**Fix.** The number of computations doubles while they are slow, up to 64. A key with two abandoned calls is refused by itself, and blocked
calls disable a function only from 64.

**Still open.** Four calls that compute forever, on two or more keys, disable the function until the replica restarts. Java cannot stop a
thread, and more of them would take the event loop's CPU time, and so the whole shard. An exit or a handover would pass the same
requests to the next leader.

Giving such threads the `SCHED_IDLE` policy was tried in a small program, on one core beside one busy process. Every collection waits for
them to reach a safepoint, so the longest of five took 1,684 ms with 16 such threads, against 135 ms at normal priority and 59 ms with four.
A leader is replaced after 1.3 s of silence, so this was not built.

**Test.** `UpdateIsolationTest`, `InitialValueIsolationTest.manySlowKeysDoNotBlockTheOthers`; the open case is in `StoreKnownIssuesTest`.

**Cost.** Up to 64 threads per function.
