# A reset override returned

- **Found by:** a model tester.
- **Symptom:** `pulse cache reset SERVICE` exited with 0 while a backup was cut off. At its next restart, the service copied the old `on` from that backup, and cached although the cluster file said `off`.
- **Cause:** The command ignored the backups' answers, and copied states had no order.
- **Fix:** The command exits with 1 if a backup does not answer. Instances remember resets, and merge their changes in order of time.
- **Test:** `ForegroundProcessTest.failsAResetThatABackupHasNotReceived`, `CacheStateTest.backupThatMissedAResetDoesNotSwitchCachingOn`.
- **Cost:** A command for one service takes effect but exits with 1 while another service's first instance is down.
