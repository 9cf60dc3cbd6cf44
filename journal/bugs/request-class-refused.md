# Valid request classes refused

- **Found by:** a model tester, in the fix for missing fields of request classes.
- **Symptom:** Valid bodies got 400 for a class with `@JsonUnwrapped`, a `@Nullable` field with a plain setter, or case-insensitive names. A null list element got 200.
- **Cause:** The check read only the setter's annotations, required unwrapped properties under their own name, and compared exact names. Null elements were checked only for constructor parameters.
- **Fix:** It follows the field, the getter and the unwrapping, and leaves a name's case to Jackson. Fields and setters refuse null elements.
- **Test:** `RequestClassTest`.
- **Cost:** None.
