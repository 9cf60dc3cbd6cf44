# Settings that the schema neither set nor checked

A model tester found all three. Each left a stale hit for good.

| Setting | Cause | Fix |
|---|---|---|
| `timezone_abbreviations`, `extra_float_digits`, `quote_all_identifiers`, `xmlbinary`, `gin_fuzzy_search_limit` | They were pinned, but missing from the list that sessions compare. | One list. Positive values of `extra_float_digits` count as equal, because drivers set it. |
| `event_triggers = off` (PostgreSQL 17) | Only `pg_event_trigger` was checked. | `install` pins it. Nothing is cached while the session, a role, the database or the configuration file has it off. A second model tester showed the need for the last: a session from before `install` is not pinned. |
| `standard_conforming_strings = off` | The pattern that refuses `DETACH PARTITION CONCURRENTLY` lost its backslashes. | It is an escape string. No other constant has a backslash. |

**Open.** A superuser's `SET event_triggers = off` in one session, like an edit of the catalog. A hash of the tracked relations' row versions would make each `TRUNCATE` invalidate every result, and still miss types and policies.

**Tests.** `SessionTest.resultOfOldSessionEndsWithChangedDefault`; `PinnedSettingsTest.reloadDoesNotTurnOffEventTriggers` and `doesNotCacheWhileEventTriggersMayBeOff`; `SchemaMigrationTest.refusesConcurrentDetach`.

**Cost.** Each query reads five more settings; [the figures](postgres-revoked-membership.md) include that. From PostgreSQL 17, each poll reads the configuration files.
