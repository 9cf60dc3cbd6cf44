# A restored copy accepted a later loss

- **Found by:** a model's untested lead, shown by a test with real sockets and files.
- **Symptom:** The disks were copied between `accept-loss --state-dir` and the next start, which is a natural moment for a backup. When those copies were restored later, the shard served without the writes since, although every sync record was current.
- **Cause:** The acceptance was a file in the data directory, and so in every copy of it.
- **Fix:** That file holds a random token, which counts only while `/dev/shm` has a file named after it. Catching up deletes both. A file beside the sync record would be in a copy of a whole state directory, and a file in `/dev/shm` alone could be created by any local user.
- **Found by a model tester of that fix:** If the operator mounted the current directories after the command, nothing deleted the token, and the old ones accepted a later loss. The token is therefore also beside the sync record, where catching up on any directory finds it.
- **Test:** `RollbackTest.copyOfADirectoryRepeatsNoAcceptanceOfALoss`
- **Cost:** After a reboot between the command and the start, the start refuses again, and the command must be repeated.
