# Reads timed out while the sidecar had no database connection

**Found** by a model tester. PostgreSQL refused the sidecar's connections but not the application's, and most reads got 504.

**Cause.** A declaration waited for the pool's default of 30 s.

**Fix.** It waits 1 s, and then answers `not_cached`.

**Test.** `PostgresOperationsTest.declarationDoesNotWaitLongForAConnection`

**Cost.** Each declaration still waits that second, so a request with five in sequence can reach its deadline.
