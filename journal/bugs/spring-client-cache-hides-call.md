# Spring: an HTTP client's own cache hid an external call

- **Found by:** a model tester.
- **Symptom:** With Apache's caching client, the second run did no I/O and was saved. 20 of 20 hits had the old rate.
- **Cause:** The clients were permitted because an untracked call was expected to show as network I/O.
- **Fix:** Each request that `RestClient`, `RestTemplate`, `WebClient` or Feign starts is counted, and is cancelled once if a link carries it. A run with a remainder is not saved.
- **Tried:** One count without pairing. A second tester's retrying interceptor cancelled another request with it.
- **Test:** `RepeatedUseTest.missesOnEveryRun`
- **Cost:** An interceptor that answers a request itself prevents caching.
