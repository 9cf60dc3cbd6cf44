# Old argument erases a field

- **Found by:** a model tester.
- **Symptom:** An old service called an update function on new replicas. The argument's new field decoded as null, and the function copied that over the stored value.
- **Cause:** Only extra fields of an argument were checked, not missing ones.
- **Fix:** `MissingArgumentFields` refuses an update with an incomplete argument if it clears or removes a value, or changes a field of the missing name. Refusing every such update would leave no order in which to deploy. Restoring the stored value would undo a change that the function intended.
- **Test:** `UpdateVersionsTest`.
- **Cost:** During the deployment, an old caller cannot lower a counter to zero or remove a list element through a function whose argument has changed. Record arguments are encoded once more. Speed was not measured.
- **Second fix:** With `@JsonInclude(NON_NULL)`, an old caller sent the same bytes as a new caller that clears the field. Arguments now include every declared field (`JsonCodec.encodeAllFields`), so an absent one is undeclared. A caller on the previous release still omits them, and cannot clear a value through such a function until it is upgraded. Test: `UpdateVersionsTest.refusesOldArgumentOfTypeThatOmitsNulls`, until then an expected failure.
- **Still open:** A custom codec that omits null fields, or is not JSON, cannot be made to list its fields. Both callers send the same bytes, so only a version that the application declares could tell them apart. See `CodecKnownIssuesTest`.
