# Bulk reads stayed on a paused instance

- **Found by:** a model tester.
- **Symptom:** Forty requests of 100 reads each all got 504, while the other instance was idle.
- **Cause:** Each diverted read took a token of the retry budget, and the 500 tokens were spread over all requests.
- **Fix:** Reads leave an instance that has answered nothing for 0.6 s after a ping without tokens, as they leave a crashed one. An overloaded instance still answers, so the budget still limits its retries. The 40 requests now succeed in 0.95 s.
- **Test:** `PausedInstanceTest.readsBeyondTheRetryBudgetLeavePausedInstance`. Its timeout had been raised to 5 s with the fix. It has the original 2 s again, which ten runs on one to eight cores met.
  At a load average of 85 it failed once, because four requests waited for admission for over 1 s. It now runs in simulated time, with the same load, lease and timeout. Without the fix, 38 of its 40 requests time out.
- **Cost:** After a pause of 0.7 s or more, each outstanding read may run twice.
