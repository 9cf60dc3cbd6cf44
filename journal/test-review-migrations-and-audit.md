# Review of two changed tests

A model that wrote neither change read them, to see whether the tests are as strict as before.

| Change | Finding |
|---|---|
| `SchemaMigrationTest.trackingOfFirstTableWaitsForOpenDdl` also accepts a wait for a tuple, and commits in a `finally`. | As strict. Both assertions are unchanged. With the row lock removed from `handle_ddl_end`, the test fails. |
| Its case after `DROP SCHEMA` became `cachesNothingWhileTransactionFromBeforeInstallationIsOpen`. | Stricter. The old case required a wait that no longer exists, and never read a result. The new one checks the miss and the answer, also for DDL that begins later. Neither covered an installation inside a longer transaction or a restart, which both [had bugs](bugs/postgres-ddl-of-earlier-transactions.md). |
| The fixtures raise `deadlock_timeout` for `DROP SCHEMA pulse`. | No assertion changes. It does hide the deadlock of that command, which is a known issue without a test. |
| The sidecar's fixture turns the audit off. | No assertion changes, and the audit had sampled only one hit in 1,000. But no test ran it in a sidecar any more, although the guide relies on it. |

`SidecarAuditTest` repairs the last: it audits every hit, requires no alarm while only a tracing header varies, and requires one when the body changes.
