# A put kept fields of the value that it replaced

- **Found by:** a model tester.
- **Symptom:** With one version, a put that removed a field with an external type id left a row that did not decode. A put of another subclass, which a factory method selects, read back as the old one.
- **Cause:** The row's schema lacked the external id and the subclasses' fields, so the store preserved them as another version's.
- **Fix:** The schema includes external ids. Their properties count as custom mappings; a first version deduced the subtype from field names, and a model tester showed that it refused puts of subtypes that share them. A class that is not final and has a delegating factory counts as a custom mapping.
- **Test:** `RowVersionsTest.removesExternalTypeIdWithItsValue`, `replacesSubclassThatFactorySelects`
- **Cost:** A put that removes a field of such a class takes two more round trips, and is refused if the field is another version's.
- **Second fix:** As custom mappings, subtypes with an external or custom type id no longer honored `@JsonIgnoreProperties`, so a model tester's writes of a row with such a removed field were refused. Permitting the names of all subtypes could erase another subtype's new field. Before it refuses, the writer now renames the field and decodes the row, so that Jackson reports the class of each owner; the field is dropped only if all of them list it. Test: `RowMigrationTest.dropsRemovedFieldOfSubtypeWithExternalTypeId`.
