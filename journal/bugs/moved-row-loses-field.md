# A moved row lost the fields of a newer version

- **Found by:** a model, from the manual.
- **Symptom:** An old version got a row, put it under another key and deleted it, or deleted and put it in one batch. The fields that it does not declare were gone.
- **Cause:** The store merges per key, and sees no relation between a handler's calls.
- **Fix:** `RowReads` notes the rows of which a write handler has seen only a part. A put of the decoded object gets the unseen fields. The delete is refused if the run puts another value that can derive from it. After a delete that came first, a put of the same key gets the fields back. [An equal value](deleted-row-overwrites-another.md) no longer does.
- **Test:** `RowEvolutionTest.refusesMoveThatDropsNewField`, `putAfterDeleteKeepsNewField`, `oldVersionReadsChangesAndDeletesRowThatItDoesNotMove`
- **Cost:** A write handler decodes each record row itself, and scans it once more: 3 µs for 10 list elements, and 180 to 270 µs for 1,100. Read handlers are unchanged.

Refusing every delete of a partly read row would be complete and shorter. But then each added component would fail an old instance's checkout (get the cart, put
the order, delete the cart) after its first write, and would do so for ever after a rollback.

The first fix refused the delete after any put. A model tester showed that a token rotation then left both rows, and that a row which an update function deletes
and returns still lost its field. Both now carry the fields with the object. At first the store returned the stored bytes for it, which a second tester showed to drop the function's own changes of a mutable row. It also found that an update's result ended the protection, and that a plain copy with fields in its list elements could not be changed any more; such fields now go only with a known move. A changed copy that is put in a write of its own still leaves both rows.

Still open: a delete, followed by a separate put of a *changed* value under *another* key. It looks like the creation of an unrelated row, and a refusal would come too late.
So is a move that spans two handler runs.
