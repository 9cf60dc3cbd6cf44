# The upgrade removed the protection of rows without a stamp

- **Found by:** a model tester.
- **Symptom:** After a rolling upgrade from 2d9a8184, an old application version erased a field in 20 of 20 rows, through a custom JSON codec or an update argument. That release refused all 20.
- **Cause:** [Row stamps](../row-stamps.md) replaced the detectors, but a row has no stamp until its first write after finalization.
- **Fix:** The detectors of 2d9a8184 are back, with one rule for when they run: the stored stamp is not the writer's. That includes a higher version, so a rolled-back custom JSON codec is refused too. The argument check runs when the caller sends no fingerprint.
- **Test:** `UnstampedRowTest` and `RowMigrationTest` (the deleted cases), `RowStampTest.rowsWithoutStampsKeepFieldsThatTheWriterCannotSee`, `RowEvolutionTest.rolledBackCustomCodecCannotEraseNewField`
- **Cost:** About 800 lines. A custom codec's put that removes a JSON member from such a row takes at least two more round trips, once per row after finalization. A row with the writer's stamp is not parsed. A custom codec that drops a field on purpose must list it in `@JsonIgnoreProperties`.

A smaller design was to let the client verify every unstamped row and expect its bytes. Before finalization, that makes each put three round trips, and
starves a hot key. It also needs a new message, whereas the replicas and clients of 2d9a8184 already speak the restored one.

Restoring the code unchanged brought back two of its bugs. A batch read all its stored rows at once and exceeded the run's memory, which `RetryMemoryTest`
showed; it now reads them in parts. And a field beneath an alias was dropped; the test now descends into a field that the codec reads under another name.

Two deleted cases changed. A patch with an ignored presence flag is now refused as a type, so an `Optional` patch replaces it. An unlisted subtype of a custom resolver is refused
in any row, so that case uses a sealed type, whose field is merged.

Still open: binary codecs, and a moved list element whose path another element takes (`CodecKnownIssuesTest`).
