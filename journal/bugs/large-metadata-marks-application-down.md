# Large metadata counted as an outage

- **Found by:** a model tester.
- **Symptom:** A token above the application's announced limit got the retryable `UNAVAILABLE`, and moved other clients' reads.
- **Cause:** Netty refused to write the headers, and a stream that closed without a reset meant that the application was down.
- **Fix:** That refusal resets only the call, which gRPC reports as `RESOURCE_EXHAUSTED`.
- **Test:** `Http2ProxyTest.metadataAboveTheServersLimitIsNoOutage`
- **Cost:** None.
