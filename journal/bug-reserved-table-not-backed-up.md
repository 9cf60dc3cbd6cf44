# An application's table with a reserved name was left out of backups

- **Found by:** a model tester, as a lead from reading.
- **Symptom:** A Java handler could write a table such as `pulse.orders`, which backups omit.
- **Cause:** The documents reserve the prefix, but only the sidecar checked it.
- **Fix:** The client refuses puts and updates of reserved names other than its own. Refusing them in `Table.of` would make existing rows unreadable.
- **Test:** `RestoreTest.refusesAPutToAReservedTableThatNoBackupWouldHold`. It was not shown on separate processes.
- **Cost:** Such an application must copy its rows to another table. The names of internal tables are not protected.
