# Spring: instances of a scoped controller shared their results

Found by a model tester. A request-scoped or session-scoped controller gave every user the first user's result, and hits bypassed
`@PreAuthorize`.

**Cause.** The advice was added to the scoped proxy, outside the target's own advice and without the instance in the key.

**Fix.** Only the innermost proxy with a fixed target is advised. Any scope but singleton, application and refresh, and any proxy
from outside Spring AOP, bypasses the cache.

**Test.** `ProxyTest.doesNotCacheMethodOfRequestScopedBean`, which failed before the fix.

**Cost.** Such beans have no hits.
