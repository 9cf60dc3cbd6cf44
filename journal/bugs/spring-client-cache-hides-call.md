# Spring: an HTTP client's own cache hid an external call

- **Found by:** a model tester.
- **Symptom:** With Apache's caching client, the second run did no I/O and was saved. 20 of 20 hits had the old rate.
- **Cause:** The clients were permitted because an untracked call was expected to show as network I/O.
- **Fix:** Each request that `RestClient`, `RestTemplate`, `WebClient` or Feign starts is counted, and each that a link carries cancels one. A run with a remainder is not saved.
- **Test:** `RepeatedUseTest.missesOnEveryRun`
- **Cost:** An interceptor that answers a request itself prevents caching. If a run's concurrent requests include a retried one, its second attempt can cancel another's count; that one must then still do no I/O to go unnoticed.
