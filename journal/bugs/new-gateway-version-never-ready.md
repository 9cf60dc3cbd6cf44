# A gateway with a changed request type never became ready

- **Found by:** a model tester.
- **Symptom:** All 23,987 replayed reads were invalid, and the rolling deploy hung.
- **Cause:** The replay sends the old version's encoded requests, and counted their refusal as a failure.
- **Fix:** An invalid request is no failure of the replay.
- **Test:** `ReadReplayTest.completesOnlyIfTheGatewayFailsNoMoreThanTheSource`
- **Cost:** Such a gateway is ready with cold caches for the changed endpoint.
