# A later write overtook a batch that expects bytes or absence

- **Found by:** a model tester.
- **Symptom:** During a failover, 8 of 20 deletes ran before the handler's earlier batch that copies their row.
- **Cause:** Only a batch that may need a retry was sequenced, and a client repeats unanswered writes in any order.
- **Fix:** Every batch with an expectation of an application's table is sequenced.
- **Test:** `CustomCodecCommitTest.laterWriteWaitsForBatchThatExpectsBytesOrAbsence`
- **Cost:** Such a later write waits for the batch's answer.
