# A write before `VACUUM` ran twice

A model tester saw it once. `INSERT ...; VACUUM` on a wrapped auto-commit connection advanced the sequence twice before it failed.

**Cause.** A text that the server rejects inside a transaction runs again without one, although here the server rejects it either way.

**Fix.** A text that begins with a query or a write is not repeated.

**Test.** `StatementTest.runsWriteBeforeRejectedCommandOnce`.

**Cost.** None known.
