# A write erased the undeclared fields beneath an alias

- **Found by:** a model tester, in one JVM; a model developer repeated it on separate processes.
- **Symptom:** A row held an object under a name that the writer knew as a `@JsonAlias`. A put or update succeeded, and erased the fields of that object that the writer did not declare.
- **Cause:** The row's schema listed an alias as a value with no fields.
- **Fix:** An alias has the node of its property, and the store renames it in the stored row before it merges. An earlier store skips the list of aliases, sees a moved object, and refuses the write.
- **Test:** `RowMigrationTest.keepsUnknownFieldsBeneathAlias`
- **Cost:** A rename no longer removes nested fields by itself. The schema of a type with an alias or a sorted set has another hash, so a sparse patch of that type cannot clear a value between a service and a store of different releases.
- **Second fix:** A model tester still lost a field of a custom-deserialized value beneath an alias. The test of custom mappings now follows aliases (`RowMigrationTest.refusesToLoseFieldOfCustomValueBeneathAlias`).
- **Still open:** No schema lists the aliases inside a custom codec or mapping, so the fields beneath them are not tested. Changing each such field to see whether the codec reads it was not tried; it could refuse a migration that drops fields on purpose. See `CodecKnownIssuesTest.refusesToLoseFieldBeneathAliasOfCustomCodec`.
