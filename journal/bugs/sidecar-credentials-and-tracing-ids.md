# An expired API key kept hitting, and request ids were shared

**Found** by a model tester. A response for `X-Api-Key` was served after the key's expiry. A body that echoed `X-Request-Id` was
served to later requests.

**Cause.** Only `Authorization` and `Cookie` counted as credentials. Tracing headers reach the application, but are in no key.

**Fix.** `CredentialHeaders` lists the headers that hold no credential, and any other is treated like a cookie. A response that
contains an id of its trace context is not saved. A compressed response is saved only if the previous run, with other ids, returned the same
bytes, and until then concurrent requests do not share it either. An id that the application itself encodes stays a known issue; the same rule for all responses would cost every key a second miss.
Putting the ids in the key would end all hits behind a load balancer, and removing them would end tracing.

**Test.** `RequestChecksTest.unknownHeaderCountsAsACredential` and `responseThatContainsATracingIdIsNotCached`, and `compressedResponseIsCachedOnlyIfItIsTheSameForAnotherTracingId`.
`InboundProxyTest.leavesTracingContextAndIgnoredHeadersOutOfTheKey` expected a hit with the first request's id in its body; it now
records the headers outside the response.

**Cost.** A request with a custom header hits only if its response has `public` or a lifetime. A compressed response to traced requests misses twice.
