# A slow instance was not ejected while its callers had only hits

- **Found by:** a model tester.
- **Symptom:** With 150 ms of delay on one instance, 17 of 44 writes still took 450 ms or more after 25 s.
- **Cause:** Callers measured transit times only with calls.
- **Fix:** A caller that gets an invalidation pings the instance, unless it has had a response in the last second. In the script, none of 113 writes is slow.
- **Test:** `SlowInstanceTest`
- **Cost:** At most one ping a second on a link that carries invalidations and no calls.
