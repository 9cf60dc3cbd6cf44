# A failed backup deleted a finished one

- **Found by:** a model tester, in 1 of 101 tries.
- **Symptom:** Of two concurrent backups to one directory, one exited with 0 and the other deleted its files.
- **Cause:** The check that the directory is absent preceded its creation.
- **Fix:** The creation is the check, and only the command that passes it cleans up.
- **Test:** `BackupTest.backupThatLosesTheRaceForItsDirectoryDeletesNothing`
- **Cost:** None.
