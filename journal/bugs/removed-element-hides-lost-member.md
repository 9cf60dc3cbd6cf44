# A removed element hid the loss of another one's member

- **Found by:** a model developer, as a limit of the [check of builds](../row-builds.md).
- **Symptom:** An earlier build removed one element of an untyped array, and rewrote another without a later build's member. The put succeeded.
- **Cause:** The check compared counts, and the removed element might have been the one with the member.
- **Fix:** That explains the loss only if each remaining object without the member equals a stored one (`ChangedObjects`).
- **Test:** `RowBuildTest.earlierBuildRemovesNoMemberWhileItRemovesAnotherElement`, which was an expected failure
- **Cost:** An earlier build gets 503 if it removes an element with a member and, in the same put, changes one that lacks it. Only such a put makes the leader build both trees. That was not timed.
