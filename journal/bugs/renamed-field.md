# A renamed field read as zero

- **Found by:** a model tester.
- **Symptom:** After `cents` became `@JsonAlias("cents") priceCents`, an old instance answered and cached a price of 0 for 10 of 10 rows. Requests and responses decode in the same way, and an old callee ignored a new field of a request.
- **Cause:** The lenient reader skips an unknown field and defaults a missing one, even in the same object.
- **Fix:** `SkippedFields` refuses an object that lacks a field and has an unknown one of the same JSON type, and a request with a value in an unknown field. Jackson reports each skipped field, so other JSON is not examined.
- **Test:** `SkippedFieldsTest`
- **Cost:** Unchanged without an unknown field (169 to 189 µs for 1,100 elements, against 195 to 216). With one in each element, 760 to 910 µs against 195 to 307. A type that removed one field and added another must list the removed one in `@JsonIgnoreProperties`, or its old rows are refused.

| Option | Why not |
|---|---|
| Refuse a row of a higher version that lacks a field | A get carries no stamp. It misses requests, responses, and a rollback, whose reader has the highest version. |
| Write both names | The old name would stay in the rows as an unknown field once the alias is removed, and would appear in HTTP responses. |
| Refuse any missing field | Adding a component would make every old row unreadable. |

Still open: an added field reads as zero from an older writer, and so does a field that changes both its name and its JSON type.
