# An expectation failed although the row had the expected value

- **Found by:** a model tester.
- **Symptom:** `compareAndSet` returned false for 215 of 1,193 calls while a newer version switched its own field between two values. And `put(key, value).expect(key, value)` returned false if the row had such a field.
- **Cause:** The client gave up when the same bytes failed twice, assuming that another expectation had failed. It left expectations after a put to the store, which compares merged bytes.
- **Fix:** After a failure, the client reads the rows of all expectations, and returns false only if it sees one fail. After 32 repeats it reports `UNAVAILABLE`. It removes an expectation that a put of the batch satisfies.
- **Test:** `RowEvolutionTest.compareAndSetSucceedsAlthoughNewFieldChangesAndChangesBack`, `expectationAfterPutIgnoresNewField`
- **Cost:** A failed batch also reads the rows that it expects to be absent.

Still open: an expectation after an update or a delete of the same batch, which no read can show. Comparing declared fields at the store would miss the defaults of a record's constructor.
