# A move beside an update function lost a field

- **Found by:** a model tester. The previous release has it too.
- **Symptom:** A handler put the row that an update had returned under another key, and deleted the source. While the replicas were old, the new version's field was null, even in the new service. Or it put a changed copy, and an update function deleted the source.
- **Cause:** Only a deleted row was returned with the fields of other versions. And [the client's check of moves](moved-row-loses-field.md) cannot see whether a function deletes.
- **Fix:** A row that a function returns and keeps has those fields too. A trailing carriage return tells it from a deleted row, whose fields a later put restores; for a kept row, that would overwrite a concurrent change. And where the client would refuse a delete, it marks the update, and the store refuses it if the function deletes.
- **Test:** `RowEvolutionTest.rowThatAFunctionReturnsAndKeepsHasTheNewField`, `putAfterAnUpdateRestoresNoOutdatedField`, `functionDeletesNoRowWhoseCopyLacksAField`
- **Cost:** One `equals` and one comparison of bytes for a function that returns its row's type, and a merge if the row has other fields.
- **Still open:** The first case before the upgrade is finalized, because a client of the previous release would take the row for a deleted one. A row inside a result of another type has only the fields that the replicas declare.
