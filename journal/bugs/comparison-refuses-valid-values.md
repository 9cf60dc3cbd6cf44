# Round-trip comparison refuses valid values

- **Found by:** a model tester, in the fix for values that the codec changed.
- **Symptom:** A `@JsonBackReference` overflowed the stack, `@JsonIgnoreProperties` on a component was refused, and a set of 30,000 objects without `equals` took 17 s to encode.
- **Cause:** The comparison had no cycle check, read only class-level annotations, and searched for each element's counterpart.
- **Fix:** It remembers the pairs that it has visited, passes a field's ignored names down, and sorts unpaired elements by their JSON.
- **Test:** `RoundTripTest.acceptsBackReferencesAndIgnoredFields`, `comparesSetWithoutEqualsInLinearTime`.
- **Second fix:** Another model tester noted that a class with a cached `hash` field could not be written. The comparison now calls `hashCode` on the copy first (`RoundTripTest.acceptsCachedHashCode`).
- **Cost:** None known.
- **Later:** A hash that only the decoded object had cached was refused too. `RoundTripTest.acceptsHashCodeThatOnlyDecodingCaches`.
