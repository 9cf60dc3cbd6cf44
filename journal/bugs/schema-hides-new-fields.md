# An old version erased a new field beside a helper or a second type name

- **Found by:** a model tester.
- **Symptom:** In a rolling deploy, an old put erased the new component `listed` if the old type had an ignored `isListed()`, and any new field of a subtype under its second name.
- **Cause:** The schema counted ignored helper methods as removed fields, and had one name per subtype. Numeric type ids, and those of a custom resolver, were not matched either.
- **Fix:** Only ignored fields and `@JsonIgnoreProperties` remove a field. The schema has every name, and matches numbers. A custom resolver counts as a custom mapping.
- **Test:** `RowVersionsTest.keepsFieldWithNameOfIgnoredHelperMethod`, `keepsUndeclaredFieldUnderEachIdOfSubtype`, `UpdateVersionsTest.refusesToDropFieldOfSubtypeThatCustomResolverSelects`
- **Cost:** A helper that an earlier version stored must be listed in `@JsonIgnoreProperties`, like any removed field. Its stored value looks the same as a later version's component.
- **Still open:** A helper without `@JsonIgnore` is encoded, and overwrites the new component. The new version's row has the same bytes as one of the old version, so nothing tells them apart. Omitting helpers from rows would leave their stored values as unknown fields, and refuse changes of list elements with a single version. See `CodecKnownIssuesTest`.
