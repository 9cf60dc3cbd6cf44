# Spring: keys omitted parts of thread-bound values

Found by a model tester. A tenant in a custom `LocaleContext`, the defaults of `Properties`, Log4j's stack, a request wrapper, a
consumed `ScopedValue` or a JPA session property got another tenant's result.

**Cause.** Each was encoded in part, hidden by the recording request, or read only after the run.

**Fix.** Custom locale contexts, defaults and session properties are in the key, and an unknown JDK set, map or queue has no
encoding. A value that was not read before the run prevents its save. The method gets an application's request wrapper unchanged,
and using it, or a logger's stack, prevents the save.

**Test.** `BindingTest`, which failed before the fix.

**Cost.** A method that reads the request behind an application's own wrapper has no hits. A new scoped value costs one more miss.
