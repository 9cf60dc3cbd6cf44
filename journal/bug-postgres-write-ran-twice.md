# A write before `VACUUM` ran twice

A model tester saw it once. `INSERT ...; VACUUM` on a wrapped auto-commit connection advanced the sequence twice before it failed.

**Cause.** A text that the server rejects inside a transaction runs again without one, although here the server rejects it either way.

**Fix.** A text that begins with a query or a write is not repeated.

**Open.** A later tester showed that a text that begins with `SET` or `DO` still runs twice, and that a text with `SAVEPOINT` or `BEGIN ATOMIC`
gets no transaction. No fix was tried, for lack of time; see `PostgresKnownIssuesTest`.

**Test.** `StatementTest.runsWriteBeforeRejectedCommandOnce`.

**Cost.** None known.
