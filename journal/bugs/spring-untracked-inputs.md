# Spring: results that read a clock, a random number, a file or a shared future were cached

Found by a model tester. Each stayed a hit after its input had changed.

**Cause.** The agent had no hooks for them.

**Fix.** A read by code outside the frameworks prevents the save, unless the application sets an expiry.
`System.currentTimeMillis` is native, so its call sites are rewritten. A future belongs to the run that created it.

[Shared fields](spring-shared-fields.md), and [the monotonic clock and native code](spring-native-inputs.md), have their own fixes.

**Test.** `VolatileInputTest` and `TaskTest.doesNotCacheValueOfAnotherRequest`, which failed before the fix.

**Cost.** A method that times itself with `currentTimeMillis` has no hits. Start-up reads the class files of the loaded classes
outside the frameworks: not measured.
