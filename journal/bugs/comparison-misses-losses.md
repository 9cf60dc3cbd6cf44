# Round-trip comparison misses losses

- **Found by:** a model tester.
- **Symptom:** `@JsonIgnore` on a helper `isStock()` erased the component `stock`. The fields of an `ArrayList` subclass, a sorted map's comparator and the class of a `BigDecimal` in an `Object` were lost too.
- **Cause:** The comparison skipped every name that Jackson ignores, and compared only the elements of collections and the text of numbers.
- **Fix:** `ComparedField` skips a field only for an annotation of its own, and the other three are compared. These writes are refused.
- **Test:** `RoundTripTest.refusesValueThatWouldChange`.
- **Cost:** A response with such a value fails too.
