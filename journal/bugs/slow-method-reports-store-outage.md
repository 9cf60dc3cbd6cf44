# A slow method made a healthy store count as down

- **Found by:** a model tester.
- **Symptom:** After a method had outlasted `request_timeout`, other methods missed with `store_unavailable`, and the health check failed.
- **Cause:** The breaker opened for any failed read of a grant, also one that had no time left.
- **Fix:** A failure at the run's own deadline leaves the breaker closed, and its miss names `request_timeout`. The monitor's probes still detect an outage.
- **Tried:** A reason of its own would change the wire format, so the miss is `untracked_input`.
- **Test:** `ExpiredRunTest`
- **Cost:** Such a run is still not cached.
