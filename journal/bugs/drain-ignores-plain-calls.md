# Drains did not see plain gRPC calls

- **Found by:** a model tester.
- **Symptom:** Under 30 writes a second, an entry sidecar closed its port 1 s after SIGTERM.
- **Cause:** Drains counted only the calls and handlers of endpoints.
- **Fix:** `PlainRequests` counts the other requests of a process. The wait for a quiet second, the drain and the cordon include them.
- **Follow-up:** A model tester of the fix found that a balancer's health checks then kept a zone drain from ending. They do not count. Spring also finished a request twice after an asynchronous timeout, so its instance never counted as idle (`ClientRequestFilterTest`).
- **Test:** `SidecarDrainTest.countsAndAwaitsPlainCalls`
- **Cost:** An open stream makes a drain or a cordon take its whole timeout.
