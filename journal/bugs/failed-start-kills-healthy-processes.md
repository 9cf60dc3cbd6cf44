# A failed start killed healthy processes, and could not be repeated

- **Found by:** two model testers.
- **Symptom:** `pulse up` restarted crashed processes while a zone was drained. It waited 180 s for the drained ones, and then killed those that it had started, which stopped the shard. After a crash of one added replica, a repeated reshard never started the new shard.
- **Cause:** A start awaited every process and killed all that it had started. A reshard started only replicas that had never run.
- **Fix:** A drained process is not awaited. Beside running processes, a failed start leaves those that are ready. A reshard also starts each shard whose replicas are all stopped.
- **Test:** `LocalClusterTest.startsAProcessBesideADrainedOne`, `repeatedResizeStartsAShardWhoseStartHasFailed`.
- **Cost:** None.
