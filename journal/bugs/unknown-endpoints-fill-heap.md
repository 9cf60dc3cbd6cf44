# Unknown endpoint names ended a sidecar

- **Found by:** a model tester.
- **Symptom:** An application that passed its clients' paths to a Java service ended its sidecar with `OutOfMemoryError`.
- **Cause:** Each called name kept its counters, its reuse filter and its metrics for good.
- **Fix:** Beyond 1,024 names, a caller retains only those that a service has answered.
- **Test:** `MemoryLimitTest.retainsALimitedNumberOfUnknownEndpoints`
- **Cost:** Beyond that count, an endpoint that has never answered has no call metrics.
