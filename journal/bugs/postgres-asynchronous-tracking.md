# A crash could undo the tracking of a table

A model tester suspected it from the code; nobody has reproduced a stale result. With `synchronous_commit = off`, the crash of a backend can
undo `track_table` after a result was cached, and keeps the server's start time. Later writes would then skip the barrier.

**Cause.** Only transactions that pass the barrier were made to commit synchronously.

**Fix.** Tracking a table, binding a cluster and `attach` commit synchronously too.

**Test.** `InstallationTest.trackingCommitsSynchronously`.

**Cost.** One flush for each of those commands.

That tester's other leads were checked by reading only, and need no change:

| Lead | Why no result is wrong |
|---|---|
| A promotion while the store is unavailable drops no local result. | `confirmAttachment` now drops them before it calls the store. |
| `SourceRegistry` remembers another server than the store while two primaries answer. | Each query compares the store's record with its own session, and a commit blocks its keys whichever server is registered. |
| A data source that throws without a tenant disables the poll. | Borrowers poll in its place, and hits end 2 s after the last confirmation. |
| With an empty `pulse.installation`, the session check is `OFFSET NULL`. | The row is now an argument of the check, which fails for a null one. |
