# Directories that had run elsewhere passed as current

- **Found by:** a model tester, by reading; reproduced with two clusters of `pulse run`.
- **Symptom:** Three snapshots were started in a second cluster and then mounted in the first, which served without its later writes. So did another store with the same names. One such disk never joined, and at a joint restart it superseded the two current ones.
- **Cause:** Any start number above the sync record's counted as a continuation of it.
- **Fix:** Each start notes in its directory from which position it continues (`StartHistory`). Data counts as lost if one of its starts skips the recorded position. It then gives no evidence against its peers, and is set aside if one of them has the current data. An id in the record was rejected: a copy has the original's directory id and store id, and requiring the start id would refuse healthy data that has run with a cluster file at another path.
- **Limits:** Only starts of this version are noted, and only on complete data. Otherwise the result is that of [missing records](two-old-disks.md).
- **Test:** `SyncRecordTest.refusesCopiesThatHaveRunElsewhere`, `discardsOneCopyThatHasRunElsewhere`, `refusesALaterStoreWithTheSameName`
- **Cost:** Two syncs per start; time not measured. To promote such a copy, the operator must delete the records.
