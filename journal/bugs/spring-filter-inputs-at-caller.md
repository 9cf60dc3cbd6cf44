# Spring: a caller's hit skipped a filter's clock, random number or file

- **Found by:** a model tester's lead, which a test confirmed.
- **Symptom:** With `cacheAtCallers`, the decision of an interceptor that checks opening hours or a maintenance file was cached at the caller, and so
  was an id that it had generated. So was that of a `@PreAuthorize` expression that looks up a bound header in a set of revoked tokens.
- **Cause:** Such reads counted only inside the method.
- **Fix:** They count for the application's code anywhere in a forwarded request, and only an expiry that is set outside the method excuses them. The callee
  then caches the result itself. A random UUID counts only if the response contains it, since most are request ids for a log.
  The set of tokens is a [shared field](spring-shared-fields.md).
- **Still open:** A library's read in a filter. Token validation reads the clock in every request, and its outcome is covered by the token's `exp`.
- **Test:** `FilterInputTest`
- **Cost:** No hits at callers behind a filter that logs the wall clock, or that copies its UUID to a header other than `X-Request-Id`.
