# A cold cluster refuses requests (open)

- **Found by:** a model tester.
- **Symptom:** When all processes restarted at 1,500 requests a second, 9,000 got 503 over 40 s. A restarted gateway refused requests at 9,000 a second.
- **Cause:** A new JVM with empty caches has a fraction of its later capacity, and a request waits at most half of its timeout.
- **Fix:** None. Admitting more would turn these refusals into timeouts, and more capacity is speed work. A rolling restart of two gateways and two inner instances at 1,000 requests a second, with a client that follows `/readyz`, failed none of 61,869 requests. At 3,000 a second with TLS, the load generator itself collapsed on the four cores, which shows nothing.
- **Test:** Open: `AdmissionKnownIssuesTest.admitsEveryRequestDuringAColdStart`
- **Cost:** None.
