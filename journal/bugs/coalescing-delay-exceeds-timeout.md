# Stuck runs of a key made its later reads time out

- **Found by:** a model tester, by reading.
- **Symptom:** After eight runs of one key that never ended, no later read of that key started a run before its deadline.
- **Cause:** The coalescing delay doubled ten times.
- **Fix:** It doubles five times, to 1.6 s.
- **Test:** `CoalescerTest.startsExecutionWithinTwoSecondsHoweverManyAreStalled`
- **Cost:** A key whose runs are slow gets one more run every 1.6 s.
