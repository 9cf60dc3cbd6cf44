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

## Iterators, views, subclasses and method references

- An iterator, a view and a wrapper now share the version of the collection behind them. The agent opens `java.util.concurrent` to find it. `modCount` was rejected,
  because the concurrent collections have none.
- A call on the application's own type counts if a collection or an atomic declares the method. The first version accepted any JDK supertype. A model tester showed
  that it replaced an interface's default `setValue` by `getAndSet`, and took a pure `compute` for a write (`callsDefaultMethodsOfAtomicSubclass`).
- A method reference is linked to a generated bridge class, which gets the usual hooks.

## Still open

Each has a test in `SpringKnownIssuesTest`. Comparing at every read was tried, and [failed](spring-snapshot-deadlock.md).

- **Array stores** (`doesNotCacheRunThatSawUndoneArrayWrite`). The hooks were too slow, and intrinsic and `VarHandle` writes cannot have one.
- **`Map.Entry.setValue`** (`doesNotCacheRunThatSawUndoneEntryWrite`). The entry of a `HashMap` or a `TreeMap` has no reference to its map. A version for each entry
  would add a lookup for each entry to every hit.
- **A library's object**, such as a flag client, a `StringBuilder` or a JSON tree (`doesNotCacheRunThatSawUndoneChangeOfLibraryObject`). Counting the application's
  calls of a library's setters was tried. That test passed, but a method that set an option to its current value had 0 hits of 50, since a setter does not tell whether it
  changed anything. It would also miss a client that polls its flags itself. So it was dropped.
- **A write in code without hooks** (`doesNotCacheRunThatSawUndoneWriteByLibrary`): a library's, or a method reference that is serializable or that a static
  initializer creates. Hooks inside the JDK's collections would run for every map of the JVM, including those of the listener itself.
