# Spring: concurrent callers shared an uncacheable response

Found by a model tester. After a callee caught an exception, several callers received the same one-time code.

**Cause.** Observation stops at the first reason not to save, and that reason permitted sharing.

**Fix.** A forwarded request with any such reason also counts as having an untracked input.

**Test.** `CallerCacheTest.doesNotShareUncacheableResponseAfterException`, which failed before the fix.

**Cost.** Each concurrent caller of a failing endpoint makes its own request. Not measured.
