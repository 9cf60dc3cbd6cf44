# Spring: a map view hid another cache

Found by a model tester. A value from Caffeine's `asMap()`, kept in a field, was stale after a write.

**Cause.** Only the `Cache` interfaces had hooks.

**Fix.** The maps behind Caffeine's and Guava's caches have them too.

**Test.** `TaskTest.doesNotCacheValueOfAnotherRequest`, which failed before the fix.

**Cost.** Not measured.
