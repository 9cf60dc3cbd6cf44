# Large results of updates exhausted the heap of replicas

- **Found by:** a model tester.
- **Symptom:** With `-Xmx262m`, updates that returned rows of 1.1 MB ended replicas with `OutOfMemoryError`.
- **Cause:** The session table and the pending rows counted lengths, but G1 gives each such array two regions.
- **Fix:** Pending rows and results count `HeapBytes`. The session table keeps results in chunks, as rows are kept, and a snapshot unpacks one at a time. Its count is part of the log format, and is unchanged.
- **Test:** `LargeResultTest`
- **Cost:** Up to half as many large results are pending before a write gets 503. A large result is copied once more.
- **Still open:** The tester's script passed three times after the fix, and later failed four times of four, on a saturated machine. By arithmetic, and without a heap dump: rows take a third of the heap, the log a quarter, and a slow snapshot keeps the replaced rows, which leaves too little of 262 MiB for sessions and pending results.
