# A copy of a tracked table got its original's key

- **Found by:** a model tester of [the repair of restored keys](postgres-restored-table-keys.md), which caused it. No release has it.
- **Symptom:** `pg_dump` copied a tracked table under another name, with its trigger. After `track` of the copy, writes of the original left hits stale.
- **Cause:** The repair gave every table with a trigger the key of that trigger's function. Both tables then had one function, which `track` generated again for the copy's columns.
- **Fix:** A key is restored only if no existing table has it, and for the oldest table if several have its trigger. The copy stays untracked until `track` gives it a key of its own.
- **Test:** `InstallationTest.copyOfTableWithItsTriggerGetsAnotherKey`
- **Cost:** Until then, writes of the copy also invalidate results of the original.
