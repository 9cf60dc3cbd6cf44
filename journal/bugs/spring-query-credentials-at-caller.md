# Spring: a revoked token in the query kept working at callers

- **Found by:** a model tester.
- **Symptom:** The callee answered 401 and its caller had a hit, if the token was read by `getParameterMap`, `getQueryString` or an interceptor.
- **Cause:** Only `getParameter` in a filter was recorded.
- **Fix:** Any read of the query before the method prevents caching at callers, if the application's code is on the stack below the filter chain.
- **Test:** `CallerCacheTest.checksQueryThatAnInterceptorReadsOnEveryCall`
- **Cost:** A filter that only logs the query also ends those hits. A forwarded request with a query walks its stack on each read.
