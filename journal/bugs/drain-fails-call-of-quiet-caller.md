# A drain failed the calls of a quiet caller

- **Found by:** a model tester.
- **Symptom:** Four instances were restarted in pairs, and 2 of the next 40 requests got 503.
- **Cause:** Only calls cause probes, so the first pair still counted as down. A call tried only two unhealthy instances.
- **Fix:** Without a healthy instance, a call first tries those whose failure is older than the probe interval, and those attempts do not count.
- **Test:** `RoutingTest.callsInstancesThatHaveReturnedSinceTheLastCall`
- **Cost:** In an outage of a whole service, a rare call makes up to eight attempts in place of two.
