# Moving a record erased a new field of a custom value in it

- **Found by:** a model tester.
- **Symptom:** An old version moved a record to another list. A newer field was lost in a value of it that has a custom deserializer or an external type id.
- **Cause:** `RemovedFields` skipped the values of a record that had left its path.
- **Fix:** It inspects them if the write adds an object elsewhere.
- **Test:** `UpdateVersionsTest.refusesToMoveRecordWhoseCustomValueHasUndeclaredField`. On separate processes, both moves are refused, by put and by update.
- **Cost:** A put with such a move takes two more round trips.
