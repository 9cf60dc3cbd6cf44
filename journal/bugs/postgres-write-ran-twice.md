# A write before `VACUUM` ran twice

A model tester saw it once. `INSERT ...; VACUUM` on a wrapped auto-commit connection advanced the sequence twice before it failed.

**Cause.** A text that the server rejects inside a transaction runs again without one, although here the server rejects it either way.

**Fix.** A text is repeated only if it has a command from a list of those that the server rejects in a transaction, and only settings
and other such commands precede it. The first fix looked at the first word alone, and a second model tester showed that `SET ...; INSERT ...; VACUUM`
and `DO ...; VACUUM` still ran twice.

**Tests.** `StatementTest.runsWriteBeforeRejectedCommandOnce`. `acceptsCommandOutsideTransactionIfDriverDoes` compares with a plain connection.

**Cost.** A command that a later PostgreSQL adds to that set needs a plain connection until it is listed.
