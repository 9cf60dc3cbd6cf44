# A map type erases a record's field

- **Found by:** a model tester.
- **Symptom:** The old row type was a `@JsonValue` map, and the new one a record with one more field. The old version's put, without a read, erased that field.
- **Cause:** A map reads every name, so the test of custom codecs permitted the removal as that of an entry.
- **Fix:** Partial. `Codec.json` sorts such a map, so a row in another order was written by another type. A put may remove a member of it only if its handler has read the row. Refusing every such put was rejected: an application with one version could no longer replace a map. The rule applies only to a row type that is such a map, where the order is certain: a model tester showed that a custom codec over `Map.copyOf`, whose order varies by process, got 503 with one version.
- **Test:** `RowEvolutionTest.mapTypeRemovesFieldOfRecordOnlyAfterReadingIt`, and the tester's script, unchanged.
- **Cost:** After a change from a record to a map type, a put that removes a key of an old row needs a read first.
- **Still open:** A record whose fields are in alphabetical order has exactly the bytes that the map type writes, and rows do not record their writer's type. Nested maps and those of custom codecs are not checked. See `PutKnownIssuesTest`.
