# Spring: queries outside the method went unnoticed

Found by a model tester. Results were stale when a locale resolver, a security context repository or an `@After` aspect loaded an
entity, or when a callee's first filter ran a query.

**Cause.** The session was checked before the key was computed, the aspect ran between the method and its rendering, and a filter
of the same order preceded the starter's.

**Fix.** The session is checked again after the key. With such an aspect the value is cached in place of the response. The
starter's filters are `PriorityOrdered`, and on Tomcat the scope starts in the first valve.

**Test.** `SessionTest.doesNotCacheEntityThatKeyComputationLoaded` and
`CallerCacheTest.noticesQueryOfFilterWithHighestPrecedence`, which failed before the fix.

**Cost.** Those requests are not cached.
