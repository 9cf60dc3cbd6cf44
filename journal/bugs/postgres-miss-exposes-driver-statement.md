# The result of an uncacheable query named the driver's statement

- **Found by:** a model developer. `ConnectionTest.keepsOptionsAndMetadataOfPreparedStatement` failed once while the server's `fdatasync` was delayed.
- **Symptom:** `ResultSet.getStatement()` returned another object than the statement that had run the query.
- **Cause:** Only the result of a tracked query was wrapped. On a slow disk, attaching the database takes over 1 s, so the test's first query ran untracked.
- **Fix:** Every query of a run that uses the cache gets a wrapped result. Queries of other code still get the driver's, which is faster.
- **Test:** `ConnectionTest.resultOfUncacheableQueryNamesItsStatement`
- **Cost:** The calls on such a result pass a proxy. Not timed.
