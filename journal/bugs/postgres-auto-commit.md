# Auto-commit writes that were refused

A model tester found it. `ResultSet.updateRow`, and a `CALL` with `commit;` in a string or comment, failed on a wrapped connection.

**Cause.** Updatable result sets were not wrapped, and the search for `COMMIT` read the raw text.

**Fix.** Row changes run in a transaction that passes the barrier, and the search skips strings and comments.

**Tests.** `StatementTest`.

**Cost.** None known. Speed was not measured.
