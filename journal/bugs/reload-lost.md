# A change of the cluster file was lost

- **Found by:** a model tester.
- **Symptom:** After one failed read, the new version was never loaded.
- **Cause:** An I/O error counted as an invalid version.
- **Fix:** The next poll reads it again.
- **Test:** `ClusterFileWatcherTest.loadsAVersionWhoseFirstReadFailed`
- **Cost:** None.
