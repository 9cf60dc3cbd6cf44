# `pulse cache off` returned before the hits ended

- **Found by:** a model tester.
- **Symptom:** With a paused instance between a gateway and a service, `pulse cache off` for that service exited with 0 while the gateway still served its results.
- **Cause:** An instance answered once it had sent its invalidations, without waiting for their acknowledgements.
- **Fix:** It waits for them, or for the end of the holder's lease.
- **Test:** `ModeChangeTest`
- **Cost:** The command takes up to a lease if a caller has failed. If that exceeds `request_timeout` by over 1 s, it exits with 1 and must be repeated.
