# A short pause of the current replica let two old disks win

- **Found by:** a model tester of the fix for foreign disks. The previous release refused to run here.
- **Symptom:** Two old disks waited because of their conflict with the current replica. After that replica paused for 0.3 s, they served 10 of 50 rows.
- **Cause:** Each round decided afresh, from the peers that had answered within one tick.
- **Fix:** After a conflict, a replica decides only in a round in which the same peers answer again.
- **Test:** `RollbackTest.silenceOfTheCurrentReplicasEndsNoConflict`
- **Cost:** If the operator only stops the other side of a conflict, the waiting replicas must restart. A restart forgets the conflict.
