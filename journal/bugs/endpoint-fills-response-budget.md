# Blocked handlers of one endpoint made others refuse

- **Found by:** a model tester.
- **Symptom:** After handlers had read 20 kB each and blocked, every miss of another endpoint got 503.
- **Cause:** All endpoints shared one counter.
- **Fix:** A run grows only while the other runs of its endpoint hold less than is free.
- **Test:** `MemoryAccountingTest.servesOtherEndpointWhileBlockedHandlersHoldResponses`
- **Cost:** One endpoint gets about half of the budget.
