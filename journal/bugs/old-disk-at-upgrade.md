# One old disk overwrote a shard at its upgrade

- **Found by:** a model tester, by reading; the test reproduced it.
- **Symptom:** On the first start with disk format 4, a directory from before a re-creation of the shard counted as current. Its log replaced acknowledged writes, or was continued with the wrong prefix.
- **Cause:** Earlier formats have no start ids, so any three directories were accepted.
- **Fix:** Until they know each other's ids, replicas exchange fingerprints of their last entries (`LogTail`). The most advanced log must continue a second one, or the shard waits for the operator; a log that it does not continue is set aside. Comparing terms alone was rejected: two incarnations often have the same term. Discarding the unconfirmed log was rejected too, because one old disk beside a lagging replica looks the same.
- **Test:** `UpgradedDirectoryTest`. `ReleasedStateDirectoryTest` opens real directories of three earlier commits, also after kills during the upgrade.
- **Cost:** At the upgrade, a replica that lags by more than a snapshot or has uncommitted entries is copied again in full. If another disk is empty or old as well, the shard waits for the operator.
