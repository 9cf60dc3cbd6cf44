# Unread responses of writes had no limit

- **Found by:** a model developer, by reading.
- **Symptom:** Clients that did not read the large responses of their writes could exhaust the heap.
- **Cause:** 503 means that a write had no effect, so its response was never replaced, on HTTP connections or on links.
- **Fix:** Above the limit it is replaced by an unknown outcome.
- **Test:** `MemoryAccountingTest.survivesUnreadResponsesOfWrites`
- **Cost:** Such a write gets 504 although it has applied.
