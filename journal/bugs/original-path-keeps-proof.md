# The original of a moved replica kept its proof

- **Found by:** a model tester of the fix for foreign disks. The previous release refused to run here.
- **Symptom:** Two replicas moved by a copy on one host, and later started on their original paths with the sync records of that time. They served 10 of 50 rows.
- **Cause:** So that a clone on the same host would not cost its original the proof, a copy no longer deleted it. A move looks the same.
- **Fix:** That is undone: a copy deletes the proof of the start from which it was copied.
- **Test:** `RollbackTest.startOfACopyDeletesTheProofOfItsOriginal`. `ForeignDiskTest.discardsACloneWhileItsPeersRun` has its first scenario again, since its second relied on the undone rule.
- **Cost:** After a clone has run on the same host, the original's next start needs every peer, as in the previous release.
- **Related:** [Proofs on previous hosts](previous-hosts-supersede-current-disk.md)
