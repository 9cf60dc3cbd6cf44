# A codec that is not JSON erases fields

- **Found by:** a model developer, in the fix for custom JSON codecs.
- **Symptom:** An old version decoded a row, skipped the new field, and wrote the row back without it.
- **Cause:** The checks compared JSON names.
- **Fix:** Partial. `UnnamedFields` refuses the write if decoding and encoding shortens the row or an update's argument. That covers update functions, expectations, and a put after a get or scan in the same handler. Refusing any other bytes was rejected, since a new version could then write no old row. Mutating bytes to find ignored ones was rejected, since a changed length could exhaust a leader's heap. The length alone refused 25 of a model tester's 200 compressed rows, whose sets had changed their order, so at most two bytes may be new; compressed formats are thus not protected.
- **Test:** `UpdateVersionsTest.refusesRowWithFieldThatBinaryCodecIgnores`, until then an expected failure; `RowEvolutionTest.oldBinaryCodecCannotWriteBackRowWithNewField`.
- **Cost:** A write handler or update function encodes each such row that it reads. Dropping a field on purpose needs a delete and a put in one batch. Speed was not measured.
- **Still open:** A put without a read. The store has no codec with which to see the loss, so every such put would have to become a read and a compare-and-set, which starves on a hot key and serializes imports. See `PutKnownIssuesTest`.
