# Spring: a tenant that a filter derived from, or stored in, its `Thread` was in no key

Found while varying the case of a tenant map by thread id, on real processes. One tenant hit another's result if the map's key was
the thread's hash code, its `toString()`, a text around its name or the result of `Thread::threadId`. So it did if the filter put
the tenant into the thread's name or context class loader.

**Cause.** Only the thread itself, its exact name and a direct call for its id were recognized.

**Fix.** Each of these needs `Thread.currentThread()` twice: before the method, and in it. `ThreadIdentity` records the former. With
both, a call neither hits nor saves if the method reads mutable shared state, or if the application has modified the thread.

**Test.** `ThreadKeyTest`: `derived-name`, `hash-code` and `separatesRenamedThreads` failed before the fix.

**Cost.** A method that reads mutable shared state has no hits if both it and a filter call `currentThread()`, even for a log line.

**Open.** `currentThread` is native, so only its call sites can have a hook. Libraries call it for locks, logging and class loading
in every run, so their calls would end all hits. Those calls and the reference `Thread::currentThread` stay unobserved:
`SpringKnownIssuesTest.separatesThreadsOfUnobservedCall`.
