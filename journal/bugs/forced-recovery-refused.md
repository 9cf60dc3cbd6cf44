# `pulse up` refused a forced recovery

- **Found by:** a model tester, in the fix that gives data directories ids.
- **Symptom:** After two directories were emptied and their `incomplete` files deleted, as documented, `pulse up` exited with 2.
- **Cause:** The failed start had given the empty directories new ids, so they counted as foreign data.
- **Fix:** A directory on which its replica has never joined the shard counts as empty, and the replicas decide.
- **Test:** `DataLocationsTest.leavesAForcedRecoveryOfTwoEmptiedDirectoriesToTheReplicas`
- **Cost:** None.
