# Large results filled the heap before their budget

- **Found by:** a model tester.
- **Symptom:** With `memory.results: 1GiB` and pages of 530 kB, a gateway exited with `OutOfMemoryError` at 920 MiB.
- **Cause:** Budgets counted lengths. G1 gives an array above half a region whole regions, and fits only two arrays above a third in one.
- **Fix:** `HeapBytes.getArrayBytes` converts a length to heap, for cached bodies and arguments, the values of running handlers and responses that wait for slow receivers.
- **Test:** `MemoryBudgetTest.largeBodiesCountWithTheirHeapRegions`, `HeapBytesTest`
- **Cost:** Up to half as many large results fit. Bodies that are still being received count by their length, in shares of 1/16 of the heap.
