# Moving a record erased a new field of a custom value in it

- **Found by:** a model tester.
- **Symptom:** An old version moved a record to another list. A newer field was lost in a value of it that has a custom deserializer or an external type id.
- **Cause:** `RemovedFields` skipped the values of a record that had left its path.
- **Fix:** It inspects them if the write adds an object elsewhere.
- **Test:** `UpdateVersionsTest.refusesToMoveRecordWhoseCustomValueHasUndeclaredField`. On separate processes, both moves are refused, by put and by update.
- **Cost:** A put with such a move takes two more round trips.
- **Second fix:** Another model tester moved the record over one of its type, which adds no object. A record that leaves its path is now also inspected if its type remains at another path, such as another key of a map. Such a removal takes two more round trips too, and the leader makes a second pass over a row with a custom mapping that loses an object. Test: `RowMigrationTest.refusesToMoveRecordWithUnknownCustomFieldOverAnotherOne`.
- **Still open:** The schema has no type for a custom value itself, so [such a move of a bare custom value](custom-codec-moved-element.md) can go unnoticed.
