# Spring: a cached copy of an entity lost a write

Found by a model tester. Under open-in-view, a handler changed an entity that a cacheable method had returned. The client got 200,
and the row kept its value.

**Cause.** The value's JSON round trip was exact, so it was cached, but no session manages a copy.

**Fix.** A return value is not saved if it shares a mutable object with the session's entities. Comparing object graphs, instead
of looking for `@Entity`, also covers embeddables, mutable column values and XML mappings.

**Test.** `SessionTest.storesModificationOfReturnedEntity`, which failed before the fix.

**Cost.** Managed entities no longer hit for Java callers or advice. Rendered responses still do.
