# A mapper's configuration carried a mutable collection into a result

- **Found by:** a model tester.
- **Symptom:** A map in `InjectableValues`, the set of a property filter, and the value of `readerForUpdating` stayed stale after a write.
- **Cause:** `MapperConfiguration` followed collections for their classes, but could not tell the application's from Jackson's own.
- **Fix:** Jackson's injectable values and filter providers, which are mutable themselves, need a declaration. An updated value and a shared attribute are checked as shared objects.
- **Test:** `MapperConfigurationTest.refusesMutableCollectionInConfiguration`
- **Cost:** One declaration for a mapper with filters.
