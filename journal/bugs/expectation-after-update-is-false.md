# An expectation after an update was wrongly false

- **Found by:** a model developer, as the sibling of the same fault after a put.
- **Symptom:** A batch updated a row and expected the resulting value. It returned false if the row also had another version's field.
- **Cause:** The store compares bytes, and the update keeps that field.
- **Fix:** If the row differs only in what the function does not declare, the batch is refused with the cause, and has no effect. Returning true was rejected: a newer caller that omits nulls sends the same bytes when it expects that field to be null.
- **Test:** `RowEvolutionTest.expectationAfterUpdateIsRefusedIfOnlyANewFieldDiffers` replaces the expected failure, which demanded true.
- **Cost:** One more decoding and encoding for such a batch whose expectation fails.
