# Hibernate's enhancement removed the checks of an entity's fields

- **Found by:** a model tester.
- **Symptom:** A bean kept an enhanced entity in memory. 5 of 5 reads after a commit had the old VAT.
- **Cause:** The enhancer moves each field access into a `$$_hibernate_` method, and methods with that name were not instrumented.
- **Fix:** Their accesses to the application's fields are checked. Only their calls, and Hibernate's own fields, are exempt.
- **Test:** `CheckedRunTest.checksFieldOfEnhancedEntity`
- **Cost:** An enhanced entity has the hooks of any other.
