# Rows of an abandoned move reappeared

**Found by** a model tester. A forced recovery lost a move at its source. After a reshard to another count, scans listed rows that had
been deleted since.

**Cause.** A later attempt deleted only the copied rows of its own range, and the others became visible when its import closed. It also
took a higher term in the destination's import for a later leader, although a recovery can repeat terms.

**Fix.** An attempt that finds any import deletes all hidden rows that no other source is copying, and proves its leadership by a commit.

**Test.** `PartCountTest.rowsOfAnImportThatItsSourceHasLostDoNotReappear`.

**Cost.** One more commit per repeated attempt.
