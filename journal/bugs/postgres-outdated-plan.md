# An auto-commit statement failed once after a column's type changed

**Symptom.** After `ALTER TABLE ... TYPE`, a prepared write or complex query on a wrapped auto-commit connection failed with "cached plan must not change result type", once on each connection.
The differential test found it. No result was stale.

**Cause.** The driver handles that error by preparing the statement again, but only outside a transaction. The tracker runs such a statement in a transaction, so that it can pass the barrier.

**Fix.** The tracker rolls back and repeats the statement once, on the driver's own condition. The server raises the error before the statement runs. `StatementTest` checks that a write applies once.
