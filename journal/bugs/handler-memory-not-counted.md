# What handlers held was not counted

- **Found by:** a model tester.
- **Symptom:** Instances exited with `OutOfMemoryError` while handlers with large requests, or with decoded lists and maps, blocked or waited a lease.
- **Cause:** The response budget counted neither requests nor decoded values, which can take over ten times their encoded length.
- **Fix:** A request counts until no run refers to it. `ValueSize` measures each decoded request, response and page, after a reservation for the time of decoding. A value that hits share counts once while handlers hold it. A request that has timed out no longer retains its HTTP exchange.
- **Test:** `MemoryAccountingTest`, `ValueSizeTest`
- **Cost:** Each decoded value is traversed once. A value counts until its run ends, even if the handler has dropped it, so a run that makes many large calls reaches its limit earlier. What a handler allocates itself is not counted.
