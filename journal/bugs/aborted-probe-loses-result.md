# Aborted probe loses a result

- **Found by:** the simulator, `outages` 41419.
- **Symptom:** After a link reset, a result missed although none of its inputs had changed. No read was stale.
- **Cause:** Its entry had been kept by early cutoff for a write that was then aborted. It remembered only the probed content, so the resent response did not match.
- **Fix:** A kept entry also keeps the digest of the content before its last probe. Its dependents hold for both.
- **Test:** `MigrationTest.resultOfAKeptEntrySurvivesTheAbortOfItsLastProbe`, and the seed in `SimulationTest`.
- **Cost:** 32 more bytes per kept entry. Two aborted probes in a row still cost a miss.
