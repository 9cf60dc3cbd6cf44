# Spring: a Java caller got a copy of a shared object on hits

- **Found by:** a review of the fix for [repeated references](spring-shared-references-copied.md).
- **Symptom:** A method returned a bean's list, or its own argument. On hits, the caller's change of that list would go to a copy.
- **Cause:** The comparison with the copy saw only references inside the result.
- **Fix:** A value is not cached if one of its mutable parts is reachable from an argument, or from a shared field that the run has read.
- **Test:** `SharedStateTest.returnsSharedListOrArgumentItselfToJavaCaller`
- **Cost:** One traversal of the value on each miss. Rendered results are not affected.
