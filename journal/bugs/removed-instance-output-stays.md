# A removed instance's answers stayed for 3 s

- **Found by:** a model tester.
- **Symptom:** A gateway served what a removed instance had returned until 3.1 s after the removal; normally that ends within 0.6 s.
- **Cause:** The successor saved no result of that endpoint, because of the checks for fallbacks. The migration took that for a transient error, and retried until its time limit.
- **Fix:** After a removal, such an answer releases the old entry at once.
- **Test:** `ScaleDownTest.dropsOutputOfRemovedInstanceIfItsSuccessorDoesNotSaveIt`.
- **Cost:** Such results are computed again, even if a retry would have kept them.
