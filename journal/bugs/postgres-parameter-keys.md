# Parameters that tracked the wrong row

A model tester found it. `= ANY (?::text[])` with a string, and `$1` beside `?`, left a result stale for good.

**Cause.** The JVM hashed a string that a cast parses into an array. The analysis renumbered placeholders but kept `$1`.

**Fix.** The JVM hashes only through casts that keep the value. A JDBC statement with `$1` is not cached. Neither is a declared
statement that uses one parameter with unrelated types, which had the same fault.

**Tests.** `ParameterTest`.

**Cost.** Those two forms run uncached. Speed was not measured.
