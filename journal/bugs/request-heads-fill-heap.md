# Idle connections exhausted a gateway's heap

- **Found by:** a model tester.
- **Symptom:** 14,000 idle connections that had each sent a 9 kB cookie ended the process, as did 12,000 incomplete heads.
- **Cause:** No limit counted request heads, or the line buffer that Netty's parser keeps for each connection.
- **Fix:** Both count against 1/8 of the heap, beyond which a request gets 503. From half of it, a connection with a large buffer ends after its response.
- **Test:** `MemoryAccountingTest.survivesIncompleteHeadsBelowConnectionLimit`, `servesIdleConnectionsWithLargeHeadsBelowConnectionLimit`
- **Cost:** With the default heap, about 1,700 connections with such cookies stay open; the others reconnect.
