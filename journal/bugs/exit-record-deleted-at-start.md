# A starting process deleted another's exit record

**Found** in the logs of a cold start: three of six instances said that they could not lock their file in `/dev/shm`. Writes would have waited a lease for each of them after a kill. No answer could be wrong, because a missing file proves no exit.

**Cause.** A process created its file and locked it later. Another one that started meanwhile took the unlocked file for that of an exited process, and deleted it.

**Fix.** The file gets its name only once it is locked.

**Test.** `FileExitRegistryTest`
