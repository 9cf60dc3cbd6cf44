# Drains did not see plain gRPC calls

- **Found by:** a model tester.
- **Symptom:** Under 30 writes a second, an entry sidecar closed its port 1 s after SIGTERM.
- **Cause:** Drains counted only the calls and handlers of endpoints.
- **Fix:** `PlainRequests` counts the other requests of a process. The wait for a quiet second, the drain and the cordon include them.
- **Test:** `SidecarDrainTest.countsAndAwaitsPlainCalls`
- **Cost:** An open stream makes a drain or a cordon take its whole timeout.
