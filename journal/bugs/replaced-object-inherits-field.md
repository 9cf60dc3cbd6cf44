# A replaced nested record inherited the fields of a newer version

- **Found by:** a model tester, as a lead.
- **Symptom:** An old version replaced product a by product b in a row, and `gift=true` moved to b.
- **Cause:** The merge matches nested objects by position.
- **Fix:** The write is refused if the object has several declared fields and none keeps its value.
- **Test:** `RowVersionsTest.refusesToGiveUndeclaredFieldToAnotherObject`
- **Cost:** An old version cannot change all fields of such an object at once. A replacement that shares one value still looks like a change, and remains open.
