# `exec` printed a stack trace after it had committed

A model found it while comparing `exec` with psql. Some successful runs logged "A background task of the PostgreSQL tracker failed".

**Cause.** A poll that was running when the tracker closed used the stopped event loop.

**Fix.** A closed monitor does not report failures.

**Test.** `DatabaseMonitorTest`. The commands were repeated on real processes, without the warning.
