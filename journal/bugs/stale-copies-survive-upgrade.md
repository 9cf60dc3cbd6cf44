# Stale copies of an earlier release's reshard were served

- **Found by:** a model tester.
- **Symptom:** After an upgrade, 19 of 200 scans listed an overwritten or deleted row, and a backup and restore reverted six writes.
- **Cause:** [Earlier moves](move-guesses-range.md) copied rows outside their range. A shard hid the rows of others only while a move was pending.
- **Fix:** Once a shard has taken part in a move, scans and backups always omit them, and so does the restore of an earlier backup. Every move first deletes them at its destination, which would otherwise come to own them.
- **Test:** `StaleCopyTest`
- **Cost:** Each move reads all rows of its destination, and a resharded store hashes each row of a cross-shard scan. Neither was measured.
