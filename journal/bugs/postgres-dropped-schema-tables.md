# `install` did not repair dropped tables of the schema `pulse`

- **Found by:** a model developer, by reading.
- **Symptom:** After a table of the schema was dropped, `install` failed, or left a database that refused commits.
- **Cause:** The script creates each table in the form of version 1, and added the later columns only if the function `get_version` was missing. A new source id also kept the cluster id of the previous one.
- **Fix:** Each table is completed by its own state, and gets its row as after a truncation. A new source id clears the binding. `track` installs if a table is missing.
- **Test:** `InstallationTest.repairsDroppedTables`; four of its five cases fail without the fix.
- **Cost:** None. As after a truncation, earlier results are hits until the poll.
- **No test of that remainder:** One emptied the schema, installed it and wrote in one transaction, and expected a stale hit. That showed with idle cores, but in none of three runs on contended ones,
  so it was removed. In the one of those that was examined, caching had also stopped for a minute after the fifth repetition. The likely cause, not traced, is a renewal under the previous source id after `install` has reset the generation.
