# The restore command of e747cd8 left a mixture of rows

- **Found by:** a model tester.
- **Symptom:** Against upgraded replicas it failed, and the store then served 4,000 rows of the backup beside 16,000 later ones.
- **Cause:** It deletes every key that its backup lacks. The batch with the store id was refused, but those in flight beside it applied.
- **Fix:** A leader refuses its first call, a scan of all tables without a routing header, which no application sends.
- **Test:** `FrameCodecTest.acceptsPeerThatSharesAWireVersion`. Links now refuse that release, so the check and its own test were deleted.
- **Cost:** None.
