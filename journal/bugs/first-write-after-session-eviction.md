# A first write got 504 in a failover once a shard had evicted a session

- **Found by:** a model tester.
- **Symptom:** Ten of ten first writes of a gateway got 504 during a leader's pause.
- **Cause:** A client guessed the session generation, and learned the real one from a refusal. A write whose earlier attempt is unanswered cannot take a new id, so that refusal was final.
- **Fix:** Without an answered write in the last minute, a write is first sent with a generation that no shard has. That attempt can never apply, so the write may take a real id afterwards. Stores of earlier releases refuse it in the same way. A session that is evicted within a minute of its last write, with a failover before its next, still gives 504, which is the correct answer for an unknown outcome.
- **Test:** `FailoverTest.retriesFirstWriteAfterEvictionOfAnotherSession`
- **Cost:** One more round trip for such writes. `pulse_call_retries_total` counts it.
