# A crash during a start lost the proof

- **Found by:** a model tester.
- **Symptom:** With one replica down, another was killed just after it had stored its start id. No write succeeded until `trust-disk`.
- **Cause:** The proof is named after the start id, and was created about nine syncs after that id was stored.
- **Fix:** The new proof is created first, and the old one is deleted last.
- **Test:** `MajorityRestartTest.keepsItsProofIfItStopsJustAfterStoringAStartId`
- **Cost:** A crash before the id is stored leaves one unused file in `/dev/shm`.
