# A schema-only restore refused every write

A model tester found it. After `pg_dump --schema-only`, `install`, `track`, `status` and `detach` reported success, but no tracked write committed.

**Cause.** The dump has the triggers and tables of the schema `pulse`, but not their rows, which were only inserted when a table was created.

**Fix.** `install` inserts the missing rows, and tracks the tables that have triggers again. Their keys and key columns are in the triggers' functions, so they need not be dropped. `track` installs in that state, and the other commands ask for `install`.

**Test.** `InstallationTest.repairsRestoreWithoutRows`.

**Cost.** None.
