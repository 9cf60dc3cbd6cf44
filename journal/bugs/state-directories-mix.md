# Moved and copied state directories mixed two clusters

- **Found by:** a model tester.
- **Symptom:** A moved cluster overwrote a new one's files. A copy received the original's writes, and its `down` stopped the original. A moved project opened another's data.
- **Cause:** Paths, ports and pid files were trusted.
- **Fix:** A replica checks its lock file's inode before it uses a path. Links and admin requests carry a `StateDirectoryId`, pid records name their directory's inode, and data directories have random ids. The id is not a field of the cluster file, which earlier libraries would refuse.
- **Test:** `StateDirectoryTest`, `DataIdentityTest.stopsWhenAnotherDirectoryTakesItsPath`
- **Cost:** Moving a running cluster stops its replicas. One `stat` per sync; not measured.
