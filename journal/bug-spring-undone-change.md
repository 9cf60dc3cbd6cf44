# Spring: a result that overlapped the reload of a map stayed a hit

- **Found by:** a model tester.
- **Symptom:** A run read a map of 100 discounts between `clear()` and its refill with the same entries. Its total without the discounts stayed a hit.
- **Cause:** Content above 32 parts was compared only at the start and the end of the run.
- **Fix:** A snapshot includes a version of each mutable object. The application's field assignments, and its calls that remove or replace content, change it.
- **Test:** `SharedContentTest.doesNotCacheRunThatSawUndoneChange`
- **Cost:** Writing an equal value drops results too. With a lookup of the version on each call, 2 million `put` calls on an unshared map took about 200 ms.
  A filter by hash code brought that to 17 and 30 ms in two runs.

`compareAndSet`, `Arrays.fill` and some other writers have hooks now too. Hooks on the array stores of methods that read an array field were tried and reverted: a model
tester measured 354 and 532 ms for a loop that had taken 21 ms, and a method with a large array literal became too long to instrument.

## Still open

A change and its reversal that both bypass those hooks (`SpringKnownIssuesTest.doesNotCacheRunThatSawUndoneArrayWrite`): iterators, views,
`System.arraycopy`, array stores, method references, calls through the application's own collection type,
`LongAdder.add`, and methods of other classes, such as `StringBuilder` and JSON trees. Comparing at every read was tried, and [failed](bug-spring-snapshot-deadlock.md).
A hook on every array store would slow all numeric loops, and the JDK's intrinsic and `VarHandle` writes cannot be hooked, so no set of hooks is complete.
