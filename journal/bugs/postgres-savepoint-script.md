# A write beside `SAVEPOINT` or `BEGIN ATOMIC` was refused

A model tester found it, in `pulse postgres exec` and on a wrapped auto-commit connection.

**Cause.** A text with transaction control gets no transaction that passes the barrier. Savepoint commands counted as such, and so did the
`END` of a function body, because the text was split at every semicolon.

**Fix.** One function splits all texts, and keeps such a body whole. Savepoint commands are a kind of their own.

A statement after the function still fails, with no effect. It does so on a plain connection too: the JDBC driver stops splitting at `BEGIN ATOMIC`.

**Tests.** `StatementTest.commitsWriteBesideSavepointOrFunctionBody`, `ScriptTextTest.findsCommitOnlyAfterFunctionBody`.

**Cost.** None known.
