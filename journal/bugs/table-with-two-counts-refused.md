# A table that was written with two part counts is refused after the upgrade (open)

- **Found by:** a model tester.
- **Symptom:** If no count is recorded, its gets and writes get 500 until a backup and `restore --replace --repartition`. b98583b served them.
- **Cause:** [Its rows rule out every count](wrong-count-after-upgrade.md).
- **Tried:** Commit bcf1315f recorded the first call's count in that case. Another model tester then lost data in two ways. A reshard erased 104 rows that the count did not reach and that had no other copy. And one read with the old count made a later restore prefer 104 old values. It was undone: only the operator knows the current count.
- **Test:** `StoreKnownIssuesTest.servesATableWhoseRowsAllowNoPartCount`; `ChangedPartCountTest.recordsNoCountIfTheRowsAllowNone` guards against that attempt.
- **Cost:** The table is unavailable until the restore.
