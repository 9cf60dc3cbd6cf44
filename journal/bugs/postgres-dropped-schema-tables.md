# `install` did not repair dropped tables of the schema `pulse`

- **Found by:** a model developer, by reading.
- **Symptom:** After a table of the schema was dropped, `install` failed, or left a database that refused commits.
- **Cause:** The script creates each table in the form of version 1, and added the later columns only if the function `get_version` was missing. A new source id also kept the cluster id of the previous one.
- **Fix:** Each table is completed by its own state, and gets its row as after a truncation. A new source id clears the binding. `track` installs if a table is missing.
- **Test:** `InstallationTest.repairsDroppedTables`; four of its five cases fail without the fix.
- **Cost:** None. As after a truncation, earlier results are hits until the poll.
- **No test of that remainder:** One emptied the schema, installed it and wrote in one transaction, and expected a stale hit. That showed with idle cores, but in none of three runs on contended ones,
  so it was removed. It also found an open bug: after some repetitions, the cluster counted as a copy, and cached nothing. `pulse.unrecorded_installations` was empty, and the generation had advanced.
  `install` resets that sequence at once, but other sessions see the previous source id until the commit, so a renewal under that id presumably advanced it again. That needs both steps in one transaction, beside running services.
