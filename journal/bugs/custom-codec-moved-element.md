# A custom codec erased a field of a moved element

- **Found by:** a model developer, in [the cheaper check of custom codecs](custom-codec-puts-regress.md).
- **Symptom:** A list holds two subtypes, and a new version gives one of them a field whose name the other already has. An old version moved such an element to another list, and the field was lost.
- **Cause:** The leader compares counts by path. Every remaining element had the name, so nothing seemed removed.
- **Fix:** Partial. If a write adds an object at any path, a path that has lost objects calls for the test of the codec.
- **Test:** `UpdateVersionsTest.refusesToMoveElementWithFieldThatOnlyAnotherElementDeclares`. On separate processes, a put and an update of this kind are refused, and succeed without the new field.
- **Cost:** A put that shortens one list and extends another takes three round trips. The leader parses the stored row once more; that was not measured.
- **Second fix:** The counts show nothing if an element of the other subtype takes the moved one's position. So if a path gains an object, the leader also looks for a stored element of which that object is [a copy without a member](moved-element-loses-member.md), and only then calls for the test (`RowStampTest.refusesRollbackThatMovesElementWhichAnotherOneReplaces`). It builds both trees for that, up to 128 KiB in all, and only for a row that another type or version wrote.
- **Still open:** The same in a larger row, or if the element is also changed, or replaces an object. The leader cannot tell that from changed elements. Testing the codec for every changed element is the earlier design, whose three round trips for ordinary puts were a reported regression. See `CodecKnownIssuesTest.refusesRollbackThatMovesElementOfALargeRow`.
