# Spring: a result that overlapped the reload of a map stayed a hit

- **Found by:** a model tester.
- **Symptom:** A run read a map of 100 discounts between `clear()` and its refill with the same entries. Its total without the discounts stayed a hit.
- **Cause:** Content above 32 parts was compared only at the start and the end of the run.
- **Fix:** A snapshot includes a version of each mutable object. The application's field assignments, and its calls that remove or replace content, change it.
- **Test:** `SharedContentTest.doesNotCacheRunThatSawUndoneChange`
- **Cost:** Writing an equal value drops results too. With a lookup of the version on each call, 2 million `put` calls on an unshared map took about 200 ms.
  A filter by hash code brought that to 17 and 30 ms in two runs.

## Still open

A change and its reversal that both bypass those hooks (`SpringKnownIssuesTest.doesNotCacheRunThatSawUndoneArrayWrite`): array stores, iterators, views,
`compareAndSet`, and writes by a library. Comparing at every read was tried, and [failed](bug-spring-snapshot-deadlock.md). The application's array stores
could be hooked, which was not tried, but `System.arraycopy` and `VarHandle` writes cannot be, so no set of hooks is complete.
