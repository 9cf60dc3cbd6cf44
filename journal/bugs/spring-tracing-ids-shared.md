# Spring: responses carried the trace id or request id of another request

Found by a model tester. An envelope with `MDC.get("traceId")` or a bound `X-Request-Id` repeated the first request's id.

**Cause.** Those ids are excluded from keys, but reading them did not prevent the save.

**Fix.** A read by the application, a parameter that binds such a header, or an output that contains such an id prevents the save.

**Test.** `BindingTest` and `CallerCacheTest.doesNotShareRequestId`, which failed before the fix.

**Cost.** A method that binds all headers, or a response that echoes an id, has no hits at callers.
