# A reset override returned

- **Found by:** a model tester.
- **Symptom:** `pulse cache reset SERVICE` exited with 0 while a backup was cut off. At its next restart, the service copied the old `on` from that backup, and cached although the cluster file said `off`.
- **Cause:** The command ignored the backups' answers, and copied states had no order.
- **Fix:** The command exits with 1 if a backup does not answer. A start copies `on` for its service only if the state with the latest command has it too. An outdated `off` can still return after such a failed command, which only costs hits.
- **Test:** `ForegroundProcessTest.failsAResetThatABackupHasNotReceived`, `CacheStateTest.backupThatMissedAResetDoesNotSwitchCachingOn`.
- **Cost:** A command for one service takes effect but exits with 1 while another service's first instance is down.
