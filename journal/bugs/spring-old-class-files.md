# Spring: a class for Java 1.4 failed verification

- **Found by:** a model tester. The fix for [shared fields](spring-shared-fields.md) had caused it.
- **Symptom:** `VerifyError` for such a class in the application's packages.
- **Cause:** The hook of a static field loads a class constant, which class files have only since Java 5.
- **Fix:** Its methods count as unobserved, like those that are too long.
- **Test:** `SharedContentTest.runsClassWithoutClassConstants`
- **Cost:** A run that calls such a method is not cached.
