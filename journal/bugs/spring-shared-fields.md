# Spring: a result survived a change of a field that it had read

- **Found by:** a model tester, after the documents had listed it as untrackable.
- **Symptom:** A method that read a volatile flag, an atomic or a map in a field stayed a hit after the value had changed.
- **Cause:** The agent saw no read of memory. Refusing every such read would end all caching, since an injected field is not final, and a
  hook cannot tell a constant table from a cache.
- **Fix:** The two need not be told apart. The agent reports the field accesses of the application's classes. A run takes a snapshot of each
  static field, and each field of a bean, an enum or a filter, that it reads, and a hit requires that the snapshots still match. A caller's hit
  cannot compare them, so callers get only results whose fields change by assignment alone, and that assignment revokes them before it returns.
- **Test:** `SharedStateTest`. Tests that need state that the starter misses now hide it with `Unobserved`.
- **Cost:** Each field access of the application calls a listener, in every request. In one run with the C1 compiler only, on a loaded machine, a map of 9,000 entries added
  about 1.4 ms to a hit.
  A method that assigns a shared field or changes its content has no hits, except for an increment whose value it discards. With mutable content, results are
  cached only at the callee. One assignment per field may wait for callers, up to a lease if one is unreachable.

## Still open

- Some [state of libraries](spring-library-objects.md#still-open).
- Some [changes that are undone](spring-undone-change.md) within one run.
- **Reflection.** Such a read of a bean's non-public field is not seen, and such a write reaches callers only once they call again. Spring Cloud's refresh revokes them itself.
