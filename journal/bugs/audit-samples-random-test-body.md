# A sampled audit fails a test with random bodies

- **Found by:** a CI run, once.
- **Symptom:** `InboundProxyTest.writeToAConstantPathDropsItsResponse` never got its hit, after the log line `Audit failed`.
- **Cause:** The test's application answers with a random body, to tell a hit from a run. The live audit happened to sample one of those hits, and rightly stopped the endpoint's caching. Three other tests of that class have such bodies.
- **Fix:** The sidecar's fixture turns the audit off, as the runtime's does. No assertion changed, and no test of that module is about the audit.
- **Test:** None; the product was right.
