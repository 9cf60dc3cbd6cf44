# A busy key with a slow or compressed response never hit

- **Found by** a model tester: 0 hits of 1,853 for one gzip response with `X-Request-Id`, against 99% at b98583b.
- **Cause.** A regression of the rule that such a response must repeat in a run that does not overlap the previous one. Each run replaced the
  observation, and the runs of a busy key always overlap.
- **Fix.** `SlowResponses` keeps the first observation for as long as the response is the same.
- **Test.** `FallbackTest.overlappingRunsConfirmAResponse`.
- **Cost.** None.
