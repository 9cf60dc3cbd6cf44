# Spring: SpEL's reads of system properties and of the clock are untracked

- **Found by:** a model tester.
- **Symptom:** The result of `systemProperties['x']` stayed a hit after the property changed (2 of 2 runs). That of `T(System).currentTimeMillis()` was cached (1 run).
- **Cause:** SpEL indexes the bean `systemProperties` as a map, which has no hook. It calls the native `currentTimeMillis` by reflection, and that hook is at call sites.
- **Fix:** None; the bug is open. No fix was tried, for lack of time.
  A fix would treat the lookup of that bean as `System.getProperties()`, and check the target method of `ReflectiveMethodExecutor`.
- **Test:** `SpringKnownIssuesTest.noticesChangedSystemPropertyOfExpression` and `SpringKnownIssuesTest.doesNotCacheClockOfExpression`, expected to fail.
