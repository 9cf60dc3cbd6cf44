# A slow disk made a first commit fail

- **Found by:** a model developer, who ran the module's tests while one `fdatasync` in 16 took over 1.1 s. Two of 600 failed.
- **Symptom:** Just after `install` or a restart of the store, a commit failed with "cannot check whether another copy of this store uses the database: ... lock timeout".
- **Cause:** That commit must advance the generation. Another instance's advance holds the lock until its own commit is on disk, and the server ends a wait after 1 s.
- **Fix:** The commit repeats the advance after a lock timeout, until its deadline.
- **Test:** `BackgroundStatementTest.commitRepeatsAdvanceAfterLockTimeout`
- **Cost:** While a session holds that lock for good, such a commit fails at its deadline instead of after 1 s.
- **Remainder:** If its own advance takes over 2 s to reach the disk, the commit is still refused.
