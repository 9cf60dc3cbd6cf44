# A renamed field read as zero

- **Found by:** a model tester.
- **Symptom:** After `cents` became `@JsonAlias("cents") priceCents`, an old instance answered and cached a price of 0 for 10 of 10 rows. Requests and responses decode in the same way, and an old callee ignored a new field of a request.
- **Cause:** The lenient reader skips an unknown field and defaults a missing one, even in the same object.
- **Fix:** A row ends with a hash of each alias of its writer, as whitespace (`RenameMarks`). A reader that lacks the field of that name refuses the row. `SkippedFields` refuses a response that lacks a primitive field and has an unknown one of the same JSON type, and a request with a value in an unknown field.
- **Test:** `SkippedFieldsTest`, `TypeConflictTest`
- **Cost:** 21 bytes per alias and row. A request or response without an unknown field decodes as before (169 to 189 µs for 1,100 elements, against 195 to 216). With one in each element, it takes 760 to 910 µs against 195 to 307.

The first fix applied the rule for responses to rows too. A model tester then added a string, rolled back, and added another string, which made the rows
unreadable for good. It also renamed an `Optional`, and a field of a class with `ignoreUnknown`, and those still read as empty or zero. Only the writer knows that a field was renamed.

| Option | Why not |
|---|---|
| Refuse a row of a higher version that lacks a field | A get carries no stamp. It misses a rollback, whose reader has the highest version. |
| Write both names | The old name would stay in the rows as an unknown field once the alias is removed. |
| Refuse any missing field | Adding a component would make every old row unreadable. |

Still open: an added field reads as zero from an older writer. So does a row's field that is renamed without an alias or under a custom codec, and a response's field that is not primitive or also changes its JSON type. Counting other fields refused a callee that began to omit nulls, as a second tester showed.
