# Large results of updates exhausted the heap of replicas

- **Found by:** a model tester.
- **Symptom:** With `-Xmx262m`, updates that returned rows of 1.1 MB ended replicas with `OutOfMemoryError`.
- **Cause:** The session table and the pending rows counted lengths, but G1 gives each such array two regions.
- **Fix:** Pending rows and results count `HeapBytes`. The session table keeps results in chunks, as rows are kept, and a snapshot unpacks one at a time. Its count is part of the log format, and is unchanged.
- **Test:** `LargeResultTest`
- **Cost:** Up to half as many large results are pending before a write gets 503. A large result is copied once more.

## The second fix

The tester's script passed three times, and later failed four times of four on a saturated machine. On four cores it passed five times, and failed with the rows at 99% of their limit instead of 90%. The leader's heap dump, in MiB of 262:

| Rows | Log | Running functions and the snapshot's buffers | Pending rows, results and proposals | Sessions, with a snapshot's copy | Replaced rows that a snapshot keeps | The rest |
|--:|--:|--:|--:|--:|--:|--:|
| 82 | 78 | 28 | 20 | 14 | 9 | 25 |

- **Wrong guess:** that a slow snapshot keeps too many replaced rows. The full log bounds them.
- **Cause 1:** The budgets of sessions and pending writes do not shrink with the heap, so with a third for rows and a quarter for the log, a small heap is overcommitted.
- **Cause 2:** Nothing bounded the functions that run at once. A row is counted only after its evaluation, which takes several times its length, and slow runs move to worker threads, so a busy host has more of them.
- **Fix:** The log takes what remains beside the rows and 144 MiB, between an eighth and a quarter of the heap. Evaluations that decode 64 KiB or more wait, in order, until their rows fit into an eighth of the write budget.
- **Test:** `UpdateIsolationTest.functionsDecodeFewLargeRowsAtOnce`. Only the tester's script covers the log's share.
- **Cost:** Below a heap of 350 MiB, a shard with large snapshots writes them up to twice as often. Two calls that hang on large rows can make the writes of other large rows time out. At first one sufficed, and a model tester lost 48 of 111 updates that way, so two evaluations may now always run (`oneSlowFunctionOfLargeRowsDelaysNoOtherRow`). Releasing a slow run's share would bring cause 2 back on a busy host. An update looks up its row's length once more.
- **Not bounded:** what a function allocates for a small row, before its result is counted.
