# An instance and a leader that drained together made writes wait a lease

- **Found by:** a model tester.
- **Symptom:** Both got SIGTERM within 50 ms, as at the shutdown of their host. Every write of the shard then waited 4 s.
- **Cause:** A handover leaves the open links registered, for their holders to retire at the successor. An instance that exited after that decision never did.
- **Fix:** The last step of a drain closes the store links and probes each shard twice on a new one, which a probe does not register. A leader that answers has not decided yet, and removes the closed link first. Otherwise the probes reach the successor, with `RETIRE` between them. A second check at the leader would only have narrowed the race.
- **Test:** `StoreFaultTest.instanceThatDrainsDuringAHandoverSparesTheSuccessorItsWait`
- **Cost:** One connection and two round trips per shard and drain. If a shard is down, the drain waits for those probes to fail, within its existing limit.
