# A replaced nested record inherits the fields of a newer version

- **Found by:** a model tester, as a lead.
- **Symptom:** An old version replaced product a by product b in a row, and `gift=true` moved to b.
- **Cause:** The merge matches nested objects by position, and the store receives the same bytes for a replacement and for a change.
- **Fix:** None. We refused the write if all of several declared fields changed. A model tester showed that an old version could then not move a `Position(latitude, longitude)`, even after a rollback, while a replacement that shares one value still passed. That fix was undone.
- **Test:** `RowVersionsTest.refusesToGiveUndeclaredFieldToAnotherObject` is expected to fail.
