# `exec` reported a commit after a rollback

A model tester saw it once. `pulse postgres exec 'BEGIN; UPDATE ...; ROLLBACK;'` printed "Committed. Changed rows: 2". A script that ended with
`COMMIT; -- done` or `END;` was refused.

**Cause.** The command summed the update counts whatever became of the transaction, and found a final `COMMIT` by a pattern over the raw text.

**Fix.** It refuses a script with a rollback or `PREPARE TRANSACTION` before it runs, and finds the final commit by tokens.

**Tests.** `PostgresCommandTest`, `ScriptTextTest`.

**Cost.** A dry run needs psql.
