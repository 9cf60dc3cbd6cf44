# Three values that the checks of row types let change

The first two came from a property test, the third from reading `Fingerprints`.

| Problem | Cause | Fix |
|---|---|---|
| A `Set<byte[]>` with two empty arrays read back with one. | Plain types skip decoding, and Jackson decodes every empty array as one object. | An empty array is decoded and compared. |
| A writer whose field is an enum rewrote another version's `""` as null, and `"0"` as its first constant. | The row shape described an enum as `String`. Jackson trims such a string, and reads it as null or as an ordinal. | An enum holds only a string that can be a name, which decodes exactly or fails. Listing the constants in the shape would add them to every put. |
| Two types had one fingerprint if a field changed between two classes with equal field names that both types contain, such as `Length(float value)` and `Mass(double value)`. | A field's class appeared as the names of its fields. | It appears as a digest of its description and of those of the classes in it. |

The last fix changes the fingerprints of types with application classes, which no release has stored.
Tests: `PlainTypeTest.refusesSetOfEmptyArrays`, `SimilarRowTypesTest`.
