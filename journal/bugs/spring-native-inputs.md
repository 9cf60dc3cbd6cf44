# Spring: results of native code and of the monotonic clock were cached

- **Found by:** a model tester, after the documents had listed them as untrackable.
- **Symptom:** The result of a foreign function, or one that depended on `System.nanoTime()`, stayed a hit.
- **Cause:** A native method has no code to instrument, and most methods read the monotonic clock only to log a duration.
- **Fix:** Every downcall checks its symbol in Java, which now has a hook. The application's calls of its own native methods and of `nanoTime`
  are rewritten. Native code counts like a file. The monotonic clock has no fixed origin, so only differences matter. One to an earlier
  request needs a shared `long`, and then counts like the wall clock. For one within the run, two consecutive outputs must be equal.
- **Test:** `NativeInputTest`
- **Cost:** A method that times itself needs two misses after each change, and has no hits if it also reads a shared `long`.

## Still open

- **Clocks and native methods of libraries** (`SpringKnownIssuesTest.doesNotCacheClockOfFramework`). Pools, metrics and compression use them in
  every request, and nothing shows whether the value reaches the result. A build that counted only the frameworks' reads of `java.time` clocks, random numbers
  and files already left 59 of [61 ordinary methods](spring-safe-code-misses.md) without a hit, among them all that use a JPA repository.
  [Clocks and stopwatches that the application calls](spring-library-state.md) have hooks.
- **A deadline that two consecutive runs miss,** if both return the same fallback without a timed wait or an exception.
