# A data-only restore left hits stale for good

- **Found by:** a model tester.
- **Symptom:** After a restore of another installation's data, including the schema `pulse`, the status was clean, but writes invalidated nothing. After `pg_restore --clean` of a dump without that schema, `install` and all DDL failed.
- **Cause:** Readers take a table's key from `pulse.tracked_tables`, but its trigger has the key in its code, and nothing compared them. In the second case the table had a new oid, so its function counted as unused and could not be dropped.
- **Fix:** A table whose trigger has another key, or lacks one of its key columns, is not cached, and the miss names `install`. Both that and `track` rebuild the row from the trigger. A function is dropped only if no trigger uses it.
- **Tried:** At first `track` rebuilt the trigger from the row. The tester then deleted a row and ran `track`, which chose a new key without a barrier, so earlier hits stayed stale. The trigger's key now always wins.
- **Test:** `InstallationTest.cachesNothingUntilRestoredRowOfTableIsRepaired`, `trackingAfterLossOfRowKeepsInvalidatingEarlierResults` and `repairsTableThatWasCreatedAgainWithItsTriggers`
- **Cost:** One more catalog query for each table when a statement is analyzed.
