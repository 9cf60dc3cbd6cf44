# A test of voting hung now and then

- **Found by:** a model developer, in one run on a saturated machine.
- **Symptom:** `VotingTest.reportsItsCreationToARetryBeforeItHasCaughtUp` waited a minute for a vote.
- **Cause:** The test gives its two scripted peers data, one after the other. A round between the two saw no running majority, and began a recovery epoch. Real peers adopt that epoch, but the scripted ones always reported 0, so the replica never took a bound.
- **Fix:** The scripted peers adopt the epoch. The assertions are unchanged.
- **Test:** With a temporary pause of 300 ms between the two peers, the test failed before the fix and passed after it.
- **Cost:** None.
