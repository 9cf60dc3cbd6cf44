# Custom codec erases fields

- **Found by:** a model tester.
- **Symptom:** An old version's put or update erased a new field if its type had a custom codec, serializer or `@JsonValue`.
- **Cause:** The store preserves the fields that the writer's schema lacks, and these types have no schema.
- **Fix:** The store refuses such a write if it removes a JSON field. The writer then reads the row and tests its codec: if removing a field, and changing it, both leave the decoded value the same, the codec ignores it and the write fails. Otherwise the write is sent again with the paths that it may remove. The paths replace a compare-and-set, which would starve on a hot key.
- **Test:** `UpdateVersionsTest`, `RowEvolutionTest.oldCustomCodecCannotEraseNewField`.
- **Cost:** A put that removes a field takes three round trips, and the leader parses both rows. A field that a codec drops on purpose needs a delete and a put in one batch. Speed was not measured.
- **Further cases:** [maps](map-type-erases-fields.md) and [other formats](binary-codec-erases-fields.md).
