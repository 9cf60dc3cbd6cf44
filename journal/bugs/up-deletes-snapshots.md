# `up` deleted the operator's `snapshots/`

- **Found by:** a model tester.
- **Symptom:** A first `up` in an existing directory removed that subdirectory's files.
- **Cause:** It was deleted recursively.
- **Fix:** Only files named by the hash of their content are deleted.
- **Test:** `StateDirectoryTest.keepsTheOperatorsSnapshots`
- **Cost:** None.
