# Spring: a property in a scoped bean's `@Value` is untracked

- **Found by:** a model tester.
- **Symptom:** A method read the `@Value` field of a prototype bean that its run created. After the property changed, the old result stayed a hit (2 of 2 runs).
  With a request-scoped bean, only the caller's result was stale (1 run).
- **Cause:** `SharedSettings.isReadByApplication` ignores the bean factory's reads, and the fields of such a bean are not shared state.
- **Fix:** None; the bug is open. No fix was tried, for lack of time.
  A fix would record the placeholders that the factory resolves while it creates a bean other than a singleton in a run.
- **Test:** `SpringKnownIssuesTest.noticesChangedPropertyOfPrototypeBean` and `SpringKnownIssuesTest.noticesChangedPropertyOfRequestBeanAtCaller`, expected to fail.
