# Every local user could read backups

- **Found by:** a model that read the documents, and a model tester.
- **Symptom:** Under umask 022, data files and backups had mode 644 in directories that others could enter.
- **Cause:** No code set a mode.
- **Fix:** `PrivateFiles` gives backups, data directories and a state directory's logs and snapshots mode 700, and exports of rows mode 600. A umask in `bin/pulse` would also have changed the application's own files.
- **Test:** `BackupTest.onlyItsOwnerMayReadABackup`
- **Cost:** A backup agent must run as the owner. A directory of another owner keeps its mode, with a warning.
