# Freed edges were not counted

- **Found by:** a model tester.
- **Symptom:** With a dependency budget of 1 GiB, results with long requests replaced 50 million edges, and the gateway exited with `OutOfMemoryError`.
- **Cause:** The record tables kept their pages, while the budget gave the bytes of freed slots to other records.
- **Fix:** The edge table frees empty pages. In all tables, free slots beyond a quarter of the budget count against it.
- **Test:** `MemoryBudgetTest.freedEdgesMakeRoomForOtherRecords`
- **Cost:** After a change of workload, sparse pages make eviction continue until they are empty. Grants cannot shrink, so a budget that they once filled keeps only a quarter for other records.
