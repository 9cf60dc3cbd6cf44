# A patch argument erased the fields that it omitted

- **Found by:** a model tester.
- **Symptom:** An update whose `@JsonInclude(NON_NULL)` argument set only the email also erased the phone.
- **Cause:** The fix for old arguments sent every omitted field as null. That decodes as an empty `Optional`, or calls a setter that records the field as given.
- **Fix:** If the comparison cannot show that the complete encoding decodes exactly, the caller sends the ordinary one. It appends a hash of its type as whitespace, and a store with the same type skips the check for missing fields. Without that hash, the store would either refuse every patch that clears a value, or not see old arguments.
- **Test:** `UpdateVersionsTest.functionTellsOmittedFieldFromClearedOne`, `refusesPatchOfOlderTypeThatErasesField`
- **Cost:** One more encoding and 32 bytes for such arguments. While the two types differ, such a patch cannot clear a value.
- **Second fix:** A model tester showed that the ordinary encoding omits a clear under `NON_ABSENT`, or one that a setter's flag records. `JsonCodec.encodePatch` now tries four inclusion rules, takes the one that preserves the `Optional` fields and flags, and throws if they need different rules. Test: `PatchEncodingTest`.
- **Third fix:** A collection of names or a bit mask differs under every rule, like a cache, so such patches still erased fields. Comparing numbers had failed 32 of 300 calls with an ignored timestamp. `PresenceFlags` now decodes one instance per class with and without each property, which shows the flag that the property sets. If the selected encoding changes such a flag, `PresenceWriter` writes exactly the properties whose flags are set. This also sends the patches with boolean flags that the second fix refused, and applies to the requests of reads. Test: `PatchEncodingTest.preservesEveryPresenceMask`, `tellsClearedFieldFromOmittedOneByRecordedNames`.
- **Rejected:** Refusing any value whose ignored fields depend on the rule would refuse entities with a modification count.
- **Cost of the third fix:** A request with an ignored field is decoded once more, and its class once per property at first use. Speed was not measured. A non-default value whose flag is not set is sent, and so counts as given.
- **Fourth fix:** A model tester showed that the rule for a null `Optional` missed `OptionalInt`, `OptionalLong` and `OptionalDouble` (`PatchEncodingTest.omitsNullOptionalBesideNullThatMustBeSent`). The third fix also repaired that tester's flag patches with initial values.
- **Fifth fix:** Another model tester lost fields through `Optional` getters, and through flags that only a null sets. Both are now preserved (`preservesFlagOfPropertyWithOptionalGetter`, `preservesFlagThatOnlyNullSets`).
- **Still open:** The probe finds no flags inside a type wrapper, and takes a counter of setter calls for a flag. It observes setters only from outside, so it cannot cover every kind of state, and refusing every argument whose ignored state differs would refuse ordinary entities. See `CodecKnownIssuesTest.preservesMaskOfWrappedPatch` and `preservesMaskBesideCounter`.
- **Regression of the third fix:** It omitted any unflagged value that read back on the caller's thread. A model tester's bean with a modification flag and `tenant = TENANT.get()` then read and wrote another tenant's row, because the callee ran the initializer again. Only null, empty, zero and false are now omitted (`sendsInitialValueThatMayDifferAtTheCallee`). An initializer that gives such a value only at the caller still differs at the callee (`CodecKnownIssuesTest.preservesInitialValueThatIsZeroOnlyAtTheCaller`); sending those values too would again erase stored lists and numbers.
- **Also open:** No observation tells a constant initializer from one that depends on the process, so any other initial value counts as given (`CodecKnownIssuesTest.preservesUnsetFlagOfInitialValue`). A setter that removes a name or bit is not recognized; no fix was tried (`preservesMaskOfOmittedFields`).
