# A damaged log of an earlier release counted as torn

- **Found by:** a model tester, by reading; the test reproduced it.
- **Symptom:** At the upgrade, two truncated or partly overwritten logs gave a shard without their last writes.
- **Cause:** Those directories have no `synced` file, and without it all damage at the end of a log passed for a torn write.
- **Fix:** Without that file, an empty log or a damaged tail makes the disk count as lost until the replica has caught up. A start syncs the file, so a power loss cannot remove it. A log of an earlier release that was cut exactly at a batch is indistinguishable from an old disk.
- **Test:** `UpgradedDirectoryTest.refusesTwoDamagedLogs`
- **Cost:** One sync per start. If two logs are really torn at the upgrade, the shard waits until the operator deletes `incomplete`.
