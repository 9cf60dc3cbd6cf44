# A handler's virtual threads blocked the event loop

- **Found by:** a model tester.
- **Symptom:** While handlers read rows on thousands of virtual threads, hits of another endpoint took up to 7 s.
- **Cause:** The loop took two monitors for which those threads also wait. The JVM wakes one waiter at a time, and that one first waited in its endpoint's worker queue.
- **Fix:** The loop completes a call without the scope's lock, and other threads wait on a latch. Responses enter the read set when the scope closes.
- **Test:** `ResponseDeliveryTest.completesCallWithoutTheLockOfItsScope`
- **Cost:** None.
