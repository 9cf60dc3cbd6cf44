# Custom codec erases fields

- **Found by:** a model tester.
- **Symptom:** An old version's put or update erased a new field if its type had a custom codec, serializer or `@JsonValue`.
- **Cause:** The store preserves the fields that the writer's schema lacks, and these types have no schema.
- **Fix:** The store refuses such a write if it removes a JSON field. The writer then reads the row and tests its codec: if removing a field, and changing it, both leave the decoded value the same, the codec ignores it and the write fails. Otherwise the write is sent again with the paths that it may remove. The paths replace a compare-and-set, which would starve on a hot key.
- **Test:** `UpdateVersionsTest`, `RowEvolutionTest.oldCustomCodecCannotEraseNewField`. The tester's script ran with one case adapted: its "own serializer" wrapped a plain map, which reads every key, so its put removed an entry as any map's does. The adapted type maps two fixed fields.
- **Cost:** A put that removes a field takes three round trips, and the leader parses both rows. A field that a codec drops on purpose needs a delete and a put in one batch. Speed was not measured.
- **Still open:** Formats other than JSON. There a dropped field and a change of format both show only as other bytes after decoding and encoding, and refusing those would make every old row unwritable after any change of format. See `CodecKnownIssuesTest`.
