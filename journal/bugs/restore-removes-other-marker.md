# A second restore removed the marker of the first

- **Found by:** a model tester.
- **Symptom:** Two overlapping restores into an empty store both failed. The store then served 4,684 of 60,000 rows, and a backup of them succeeded.
- **Cause:** The second overwrote the first's marker, found its rows, and wrote back the marker that it had read at its start, which was none.
- **Fix:** A marker is written only if the previous one is unchanged. Without `--replace`, a restore refuses a store that has a marker.
- **Test:** `RestoreTest.restoreKeepsTheMarkerOfOneThatStartsAfterItsCheck`.
- **Second fix:** Another model tester's `--replace` then failed while a killed restore's marker was waiting for a lease. It now reads the marker again and retries once (`RestoreTest.replacingRestoreSupersedesOneThatStartsAfterItsCheck`).
- **Cost:** A restore that was interrupted before its first row needs `--replace` too, as its error already said.
