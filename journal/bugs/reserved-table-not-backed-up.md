# An application's table with a reserved name was left out of backups

- **Found by:** a model tester, as a lead from reading.
- **Symptom:** A Java handler could write a table such as `pulse.orders`, which backups omit.
- **Cause:** The documents reserve the prefix, but only the sidecar checked it.
- **Fix:** The client refuses puts and updates of reserved names other than its own. Refusing them in `Table.of` would make existing rows unreadable.
- **Second fix:** The first exempted the internal names by a pattern, so an application's own `pulse.keys` or `pulse.postgres_orders` still took rows that no backup held, as separate processes showed. The exemption now belongs to the `Table` objects that Pulse Cache declares (`ReservedTables`).
- **Test:** `RestoreTest.refusesAPutToAReservedTableThatNoBackupWouldHold`.
- **Cost:** Such an application must copy its rows to another table, so reads and deletes stay allowed.
