# A Kotlin object read back as a second instance

- **Found by:** a model tester.
- **Symptom:** After an acknowledged ban, `status == Status.Banned` was false, and "admitted" was a hit.
- **Cause:** Jackson calls the private constructor, and the round-trip check compares fields, of which there are none.
- **Fix:** `Singletons` decodes a class with one constant of its type, only a private constructor and no fields as that constant. An `INSTANCE` with fields is refused unless its `equals` accepts the copy. The first version also refused a `DEFAULT` constant, as a model tester found.
- **Test:** `ChangedValueTest.singletonReadsBackAsItselfOrIsRefused`
- **Cost:** One `ClassValue` lookup per compared object of a type that is not plain.
