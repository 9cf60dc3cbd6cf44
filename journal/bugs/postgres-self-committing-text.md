# A write in a text that commits by itself is refused

A model tester reported it. A wrapped connection refused `BEGIN; UPDATE ...; COMMIT` and `VACUUM ...; UPDATE ...` as one text, although the
driver accepts both. The write had no effect.

**Cause.** The driver sends the whole text at once, so no barrier fits between the write and its commit, and the database refuses that.

**Fix.** For an unprepared text on an idle auto-commit connection, a command without an effect replaces the final `COMMIT`, so the update counts
stay the same. The commit follows separately, after the barrier. It also does if the driver rejects only the number of results, as in `executeUpdate`
with `RETURNING`, because a plain connection has committed by then.

**Open.** A prepared text is fixed before the wrapper knows whether it will run in a batch or an open transaction, and a write after `VACUUM` has no `COMMIT`
to move. For both, the wrapper would have to send the parts separately, and merge their results and parameters; that was not built. Sending each statement by itself works.

**Tests.** `StatementTest.commitsTransactionInOneText` and `transactionInOneTextEndsAsOnPlainConnection`; the open part in
`PostgresKnownIssuesTest.commitsWriteInPreparedTextThatCommitsByItself` and `commitsWriteAfterVacuumInOneText`.

**Cost.** Two more round trips for such a text without tracked changes. The statement's query timeout does not cover the commit.
