# Old version erases fields beneath an Iterable

- **Found by:** a model tester.
- **Symptom:** An old version erased new fields beneath an `Iterable`, a `Map.Entry` and a record with `@JsonFormat(shape = ARRAY)`.
- **Cause:** Jackson reports no content type for the first two, and the schema expected an object for every record.
- **Fix:** The first two are containers in the schema. A write to a row with an undeclared field in an array form is refused.
- **Test:** `RowVersionsTest`.
- **Cost:** Such rows cannot be written by the old version during a deployment.
