# Spring: a hit wrote its response too early

Found by a model tester. With `@ResponseStatus`, a cached 404 became 200. An `@After` aspect could not refuse a hit, and headers
of `postHandle` and of filters were lost.

**Cause.** The hit was written inside the advice chain, and an added `Content-Length` committed it.

**Fix.** The return value handler writes it, and adds a length only to a body that exceeds the buffer. Spring calls no handler for
null under `@ResponseStatus`, so such a hit returns a placeholder.

**Test.** `RenderingTest` and `ProxyTest.letsAfterAdviceRefuseHit`, which failed before the fix.

**Cost.** Not measured.
