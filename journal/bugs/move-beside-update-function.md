# A move beside an update function lost a field

- **Found by:** a model tester. The previous release has it too.
- **Symptom:** A handler put the row that an update had returned under another key, and deleted the source. While the replicas were old, the new version's field was null, even in the new service. Or it put a changed copy, and an update function deleted the source.
- **Cause:** Only a deleted row was returned with the fields of other versions. And [the client's check of moves](moved-row-loses-field.md) cannot see whether a function deletes.
- **Fix:** A row that a function returns and keeps has those fields too. A trailing carriage return marks a deleted row, whose fields a later put restores; for a kept row, that would overwrite a concurrent change. And where the client would refuse a delete, it marks the update, and the store refuses it if the function deletes.
- **Test:** `RowEvolutionTest.rowThatAFunctionReturnsAndKeepsHasTheNewField`, `putAfterAnUpdateRestoresNoOutdatedField`, `functionDeletesNoRowWhoseCopyLacksAField`
- **Cost:** One `equals` and one comparison of bytes for a function that returns its row's type, and a merge if the row has other fields.
- **A tester of the fix** lost a write with my first version, which marked *kept* rows, and only after a merge: new replicas need none. Marking deleted rows is safe if the mark is missing (`putAfterAnUpdateOfNewReplicasRestoresNoOutdatedField`).
  It also found that a conditional move compared only the declared fields, and then put outdated ones. The expectation now has the stored bytes (`conditionalMoveFailsOnlyIfTheNewFieldHasChanged`), unless the value is an update's result.
- **Still open:** A put after a function that deletes the row without returning it lacks the fields, because no reply tells of the deletion; a new field of the reply would. A row inside a result of another type has only the fields that the replicas declare.
