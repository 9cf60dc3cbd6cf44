# Another service's write ended the protection of an untyped row

- **Found by:** a model tester.
- **Symptom:** A new build wrote a member, and another service rewrote the row with all members. The old build of the first service then erased that member, in 10 of 10 rows.
- **Cause:** A stamp had one build, and the other service's replaced it.
- **Fix:** A stamp has one build for each service that has written the row. Keeping the first service's alone would have left the second without protection.
- **Test:** `RowBuildTest.writeOfAnotherServiceKeepsTheBuildsOfBoth`
- **Cost:** 4 bytes per such row on disk, and 16 per further service. Rows share equal stamps on the heap, and a replica keeps each combination of builds until it restarts.
