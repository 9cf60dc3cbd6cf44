# Spring: a lazily initialized thread-local was in no key

Found by a model tester. A tenant or a role list from `ThreadLocal.withInitial` leaked one user's result to the next.

**Cause.** The starter ran the initializer with its hooks off, and took every array or unencodable value for a buffer.

**Fix.** Computing a key runs no initializer. It runs inside the method, where its reads are recorded. Only listed JDK classes
count as buffers.

**Test.** `BindingTest`, which failed before the fix.

**Cost.** A method that reads a thread-local with any other unencodable value is not cached.
