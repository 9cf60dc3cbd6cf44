# The record of a shard's creation was wrong after failures

- **Found by:** a model tester, by reading; the test reproduced it.
- **Symptom:** After one failed write of the record, a replica never recorded that it had data. After starts that failed before the creation, `up` no longer created the shard, and refused other directories although none had data.
- **Cause:** The first attempt set the flag that ends retries. Any initialized directory counted as data.
- **Fix:** Each readiness poll retries. A directory counts as data once its replica has caught up. A missing directory is still refused even if the record says that the shard was not created, because the record is written after the creation.
- **Test:** `DataLocationsTest.recordsReadinessAfterAFailedAttempt`, `DataLocationsTest.createsAShardAfterStartsThatFailedBeforeItsCreation`
- **Cost:** None.
