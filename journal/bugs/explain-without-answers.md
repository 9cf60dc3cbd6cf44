# `pulse explain` reported no waiting write without any answer

- **Found by:** a model tester.
- **Symptom:** With no process reachable, it printed "No write is waiting for a holder" and exited with 0.
- **Cause:** A failed request counted as an empty answer.
- **Fix:** It exits with 1 if no process answers. One silent process is no failure, since that is usually the holder being sought.
- **Test:** `ForegroundProcessTest.failsToExplainWritesIfNoProcessAnswers`
- **Cost:** None.
