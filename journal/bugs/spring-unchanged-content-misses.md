# Spring: unchanged content and other methods' settings prevented hits

- **Found by:** two model testers. The fixes for [undone changes](spring-undone-change.md) and [settings](spring-library-state.md) had caused it.
- **Symptom:** No hits with `isHealthy.set(true)`, `remove` of an absent key or `put` of the same value, nor with a memoized immutable map of 12,000 entries. One method
  that resolved 1,100 placeholder texts stopped every method that read a new property from caching.
- **Cause:** Each such call replaced the content's version. One mutable object made all parts of a snapshot count against the limit. The limit on settings was global.
- **Fix:** A call whose result tells whether it changed anything replaces the version only then; an atomic's `set` becomes `getAndSet` for that. A snapshot
  keeps and compares only the direct parts of mutable objects. The limit on settings applies to each method, and text around placeholders does not count.
- **Test:** `SharedContentTest.cachesRunThatChangesNothing`, `runAboveSettingLimitDoesNotAffectOthers`
- **Cost:** The first version missed `put(key, null)` and its removal, as a model tester found. Putting null now always counts as a change.

## Still open

An assignment of a field's current value prevents hits (`SpringKnownIssuesTest.cachesRunThatAssignsSameValue`), and so do `clear`, `compute` and `merge` without a change.
None returns the replaced value. Reading it separately races with other writers, and could miss a change that is then undone.
